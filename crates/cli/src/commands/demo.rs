//! `spectramesh demo`: a small mesh of generated labs, and a search of it.

use std::path::Path;
use std::process::ExitCode;

use anyhow::ensure;
use testbed::mesh::{Mesh, MeshOptions};
use tokio::process::Command;

use super::up::{stop_signal, watch};

#[derive(clap::Args)]
pub struct Arguments {
    /// Exit after the search.
    #[arg(long)]
    once: bool,
    /// End with one JSON object: the web page, the mesh's folder and its number of labs.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("spectramesh-demo-").tempdir()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let stop = stop_signal()?;
        tokio::select! {
            shown = show(dir.path(), arguments) => shown.map(|()| ExitCode::SUCCESS),
            () = stop => Ok(ExitCode::SUCCESS),
        }
    })
}

async fn show(dir: &Path, Arguments { once, json }: Arguments) -> anyhow::Result<()> {
    // Generated spectra are no secret, so the web page may draw its mirror plots.
    let set = vec!["lab.peaks_shown_per_hour=10000".to_owned()];
    let options = MeshOptions { labs: 6, spectra_per_lab: 20_000, set, ..Default::default() };
    let binary = std::env::current_exe()?;
    let mut mesh = Mesh::start(dir, &options, &binary).await?;
    println!("A mesh of {} labs is up, in {} processes.", options.labs, mesh.file.nodes.len());

    let run = mesh.folder.example();
    println!("\n$ spectramesh search {} --mesh {} -k 5\n", run.display(), dir.display());
    let mut search = Command::new(&binary);
    search.arg("search").arg(&run).arg("--mesh").arg(dir).args(["-k", "5"]);
    ensure!(search.kill_on_drop(true).status().await?.success(), "the search failed");

    let (gateway, token) = (&mesh.file.gateways[0], &mesh.file.researchers[0].token);
    let page = format!("{gateway}/#token={token}");
    if json {
        println!("{}", serde_json::json!({"page": page, "mesh": dir, "labs": options.labs}));
    } else {
        println!("\nThe web page: {page}");
    }
    if !once {
        eprintln!("Ctrl-C stops the mesh and deletes it.");
        watch(&mut mesh).await;
    }
    mesh.stop().await;
    Ok(())
}
