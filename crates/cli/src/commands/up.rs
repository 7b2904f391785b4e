//! `spectramesh up`: a whole mesh, or this machine's share of one, in the foreground.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use api::MeshFile;
use serde_json::{Value, json};
use testbed::mesh::{Folder, Mesh, MeshOptions};
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the mesh keeps its keys and data. A mesh that is there already resumes, and keeps the
    /// flags that are not given again.
    #[arg(long)]
    dir: PathBuf,
    /// Say that the mesh is up as one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    mesh: MeshOptions,
}

pub fn run(Arguments { dir, json, mesh: options }: Arguments) -> anyhow::Result<ExitCode> {
    let options = match Folder::new(&dir)?.last_launch()? {
        Some(earlier) => inherit(options, &earlier.options)?,
        None => options,
    };
    let began = Instant::now();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (binary, mut stop) = (std::env::current_exe()?, Box::pin(stop_signal()?));
        let mut mesh = tokio::select! {
            mesh = Mesh::start(&dir, &options, &binary) => mesh?,
            () = &mut stop => return Ok(ExitCode::SUCCESS),
        };
        let (file, nodes) = (mesh.folder.path().join(MeshFile::NAME), mesh.file.nodes.len());
        let seconds = began.elapsed().as_secs_f64();
        if json {
            let prepared_peaks_only = options.prepared_only();
            let up = json!({"mesh": file, "nodes": nodes, "seconds": seconds, "prepared_peaks_only": prepared_peaks_only});
            println!("{up}");
        } else {
            println!("{nodes} nodes are up after {seconds:.1} s. Ctrl-C stops them.");
            println!("Their addresses and tokens are in {}", file.display());
        }
        tokio::select! {
            () = watch(&mut mesh) => {}
            () = stop => {}
        }
        mesh.stop().await;
        Ok(ExitCode::SUCCESS)
    })
}

/// Each option that is at its default takes the value that the mesh had. Overrides do not carry on.
fn inherit(given: MeshOptions, earlier: &MeshOptions) -> serde_json::Result<MeshOptions> {
    let (defaults, earlier) = (json!(MeshOptions::default()), json!(earlier));
    let mut options = json!(given);
    if let Value::Object(fields) = &mut options {
        for (name, value) in fields.iter_mut().filter(|(name, value)| defaults[name] == **value) {
            *value = earlier[name].clone();
        }
    }
    Ok(MeshOptions { set: given.set, ..serde_json::from_value(options)? })
}

/// Listens from now on, and completes at SIGINT or SIGTERM.
pub(super) fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Tells of each node that ends, and restarts none. Never returns.
pub(super) async fn watch(mesh: &mut Mesh) {
    let mut children = signal(SignalKind::child()).expect("SIGCHLD can be handled");
    loop {
        for (node, status) in mesh.reap() {
            eprintln!(
                "{node} has ended ({status}); to start it again, run its `argv` from mesh.json"
            );
        }
        children.recv().await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
