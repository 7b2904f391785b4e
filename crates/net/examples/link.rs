//! One link under a steady stream of frames, for holding the WAN simulator against a real network.
//!
//!     link keys DIR                                  once; copy DIR to both machines
//!     link serve DIR ADDRESS [PROFILE]
//!     link send DIR ADDRESS MBIT_PER_S [PROFILE]
//!
//! With a profile, the sender is in its region 0 and the server in region 1. A frame's time runs from
//! when it was due until its small reply is back, so the two clocks need not agree.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use net::wan::Profile;
use net::{Authority, Endpoint, Identity, NetConfig, Role, Service, WanConfig};
use tokio::time::{Instant, sleep_until, timeout_at};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const MAX_FRAME: usize = 64 << 20;
const TICK: Duration = Duration::from_millis(40);
/// Leaves out slow start, which the simulator does not model.
const WARM_UP_FRAMES: u32 = 125;
const MEASURED_FRAMES: u32 = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["keys", dir] => {
            let identity = Identity::node(Role::Aggregator, "link");
            Authority::generate()?.issue(&identity, &[])?.save(Path::new(dir))?;
            Ok(())
        }
        ["serve", dir, address, profile @ ..] => serve(endpoint(dir, profile, 1)?, address).await,
        ["send", dir, address, mbit_per_s, profile @ ..] => {
            send(endpoint(dir, profile, 0)?, address, mbit_per_s.parse()?).await
        }
        _ => Err("usage: see the top of link.rs".into()),
    }
}

fn endpoint(dir: &str, profile: &[&str], region: u32) -> Outcome<Endpoint> {
    let mut config = NetConfig::in_dir(Path::new(dir));
    if let [profile] = profile {
        let (site, mbit_per_s) = (region.to_string(), Profile::named(profile)?.lab_mbit_per_s);
        config.wan = Some(WanConfig {
            profile: profile.to_string(),
            region,
            site,
            mbit_per_s,
            faults: None,
        });
    }
    Ok(Endpoint::new(&config)?)
}

async fn serve(endpoint: Endpoint, address: &str) -> Outcome {
    let mut listener = endpoint.listen(address).await?;
    loop {
        let (sender, mut receiver) = listener.accept().await.split(MAX_FRAME);
        tokio::spawn(async move {
            while let Ok(Some(_)) = receiver.next().await {
                let _ = sender.try_send(Bytes::from_static(&[0; 2000]));
            }
        });
    }
}

async fn send(endpoint: Endpoint, address: &str, mbit_per_s: f64) -> Outcome {
    let (sender, mut receiver) = endpoint.dial(address, Service::Search).await?.split(MAX_FRAME);
    let frame = Bytes::from(vec![1; (mbit_per_s * 1e6 / 8.0 * TICK.as_secs_f64()) as usize]);
    let (start, frames) = (Instant::now(), WARM_UP_FRAMES + MEASURED_FRAMES);
    tokio::spawn(async move {
        for number in 0..frames {
            sleep_until(start + TICK * number).await;
            let _ = sender.send(frame.clone()).await;
        }
    });
    let (mut times, end) = (Vec::new(), start + TICK * frames + Duration::from_secs(2));
    while let Ok(Ok(Some(_))) = timeout_at(end, receiver.next()).await {
        times.push((start + TICK * times.len() as u32).elapsed().as_millis());
    }
    let carried = mbit_per_s * times.len() as f64 / f64::from(frames);
    let mut times = times.get(WARM_UP_FRAMES as usize..).unwrap_or_default().to_vec();
    times.sort();
    let at = |percent: usize| times.get(times.len() * percent / 100).copied().unwrap_or_default();
    println!(
        "carried {carried:.1} of {mbit_per_s} Mbit/s; ms p10 {} p50 {} p90 {} p99 {}",
        at(10),
        at(50),
        at(90),
        at(99)
    );
    Ok(())
}
