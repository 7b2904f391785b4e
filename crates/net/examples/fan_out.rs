//! What a frame costs on the hot path: one aggregator, many lab processes, a small reply to each.
//!
//!     cargo run --release -p spectramesh-net --example fan_out -- LABS FRAME_BYTES TICK_MS [PROFILE]
//!
//! It reads CPU times from `/proc`, so it needs Linux.

use std::error::Error;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use net::wan::Profile;
use net::{Authority, Endpoint, Identity, NetConfig, Role, Service, WanConfig};
use spectra::LabId;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const MAX_FRAME: usize = 8 << 20;
const REPLY: Bytes = Bytes::from_static(&[0; 2000]);
const WARM_UP: Duration = Duration::from_secs(1);
const MEASURED: Duration = Duration::from_secs(4);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["lab", dir, address, profile] => lab(Path::new(dir), address, profile).await,
        [labs, bytes, tick_ms, profile @ ..] => {
            let tick = Duration::from_millis(tick_ms.parse()?);
            aggregator(labs.parse()?, bytes.parse()?, tick, profile.first().unwrap_or(&"global"))
                .await
        }
        _ => Err("usage: fan_out LABS FRAME_BYTES TICK_MS [PROFILE]".into()),
    }
}

fn endpoint(dir: &Path, profile: &str, mbit_per_s: f64) -> Outcome<Endpoint> {
    let site = dir.display().to_string();
    let wan = WanConfig { profile: profile.into(), site, mbit_per_s, ..WanConfig::default() };
    Ok(Endpoint::new(&NetConfig { wan: Some(wan), ..NetConfig::in_dir(dir) })?)
}

async fn lab(dir: &Path, address: &str, profile: &str) -> Outcome {
    let endpoint = endpoint(dir, profile, Profile::named(profile)?.lab_mbit_per_s)?;
    let (sender, mut receiver) = endpoint.dial(address, Service::Search).await?.split(MAX_FRAME);
    while let Ok(Some(_)) = receiver.next().await {
        sender.try_send(REPLY)?;
    }
    Ok(())
}

async fn aggregator(labs: u32, frame_bytes: usize, tick: Duration, profile: &str) -> Outcome {
    let (authority, dir) = (Authority::generate()?, tempfile::tempdir()?);
    authority.issue(&Identity::node(Role::Aggregator, "leaf"), &[])?.save(dir.path())?;
    // It stands in for several aggregators, so its own rate is not limited.
    let endpoint = endpoint(dir.path(), profile, 0.0)?;
    let mut listener = endpoint.listen("127.0.0.1:0").await?;
    let mut pids = Vec::new();
    for id in 0..labs {
        let name = format!("lab-{id}");
        let dir = dir.path().join(&name);
        authority.issue(&Identity::lab(&name, LabId(id), &name), &[])?.save(&dir)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("lab").arg(dir).args([&listener.local_addr().to_string(), profile]);
        pids.push(command.spawn()?.id());
    }
    let mut senders = Vec::new();
    for _ in 0..labs {
        let (sender, mut receiver) = listener.accept().await.split(MAX_FRAME);
        tokio::spawn(async move { while let Ok(Some(_)) = receiver.next().await {} });
        senders.push(sender);
    }
    tokio::spawn(async move {
        let (frame, mut ticks) = (Bytes::from(vec![1; frame_bytes]), tokio::time::interval(tick));
        loop {
            ticks.tick().await;
            senders.iter().for_each(|sender| _ = sender.try_send(frame.clone()));
        }
    });

    let sample = || Outcome::Ok((endpoint.traffic(), usage(&[std::process::id()])?, usage(&pids)?));
    tokio::time::sleep(WARM_UP).await;
    let before = sample()?;
    tokio::time::sleep(MEASURED).await;
    let after = sample()?;
    let frames = (after.0.frames_sent - before.0.frames_sent) as f64;
    let lateness =
        (after.0.lateness.total - before.0.lateness.total).as_secs_f64() / (2.0 * frames);
    print!(
        "{:.0} frames/s, {:.1} ms late on average",
        frames / MEASURED.as_secs_f64(),
        lateness * 1e3
    );
    for (side, before, after) in [("aggregator", before.1, after.1), ("lab", before.2, after.2)] {
        let [nanoseconds, wakes, faults] = [0, 1, 2].map(|at| (after[at] - before[at]) / frames);
        print!(
            "; {side}: {:.1} us, {wakes:.2} wake-ups, {faults:.2} page faults",
            nanoseconds / 1e3
        );
    }
    println!(" a frame");
    Ok(())
}

/// CPU nanoseconds, times scheduled and page faults, summed over the processes' main threads.
fn usage(pids: &[u32]) -> Outcome<[f64; 3]> {
    let mut sums = [0.0; 3];
    for pid in pids {
        for (sum, (file, field)) in
            sums.iter_mut().zip([("schedstat", 0), ("schedstat", 2), ("stat", 9)])
        {
            let text = fs::read_to_string(format!("/proc/{pid}/{file}"))?;
            *sum +=
                text.split(' ').nth(field).ok_or("a short line in /proc")?.trim().parse::<f64>()?;
        }
    }
    Ok(sums)
}
