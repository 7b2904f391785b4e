//! Leaves nodes running, but with too little CPU or bandwidth for their work.

use std::time::Duration;

use anyhow::Result;
use net::wan::SlowLink;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Nemesis;
use crate::mesh::{Cores, Stopper, Throttle, cpu_time};

/// For how long a node's use of CPU is watched, to learn what it needs.
const WATCH: Duration = Duration::from_millis(500);

impl Nemesis<'_> {
    pub(super) async fn slow_cpu(
        &self,
        nodes: &[String],
        lasts: Duration,
        random: &mut ChaCha8Rng,
    ) {
        let (nodes, share) = (nodes.to_vec(), random.random_range(0.1..0.8));
        let pids = self.stage.with_processes(move |mesh| {
            Vec::from_iter(nodes.iter().filter_map(|node| Some(mesh.node(node)?.pid)))
        });
        let pids = pids.await;
        self.stage.note(format_args!("processes {pids:?} get {share:.2} of their CPU"));
        let throttling = spawn_blocking(move || {
            let before = Vec::from_iter(pids.iter().map(|&pid| cpu_time(pid)));
            std::thread::sleep(WATCH);
            let shares = pids.iter().zip(before).map(|(&pid, before)| {
                (pid, share * cpu_time(pid).saturating_sub(before).div_duration_f64(WATCH))
            });
            let _throttle =
                Throttle::start(&Stopper::default(), &Cores::ours(), &Vec::from_iter(shares));
            std::thread::sleep(lasts);
        });
        throttling.await.expect("throttling does not panic");
    }

    pub(super) async fn slow_link(
        &self,
        nodes: &[String],
        lasts: Duration,
        random: &mut ChaCha8Rng,
    ) -> Result<()> {
        // From 0.03 to 1 Mbit/s, evenly on a scale of logarithms.
        let mbit_per_s = 0.03f64.powf(random.random());
        self.stage.note(format_args!("{} get {mbit_per_s:.2} Mbit/s", nodes.join(" and ")));
        let link = SlowLink { nodes: nodes.to_vec(), mbit_per_s };
        self.change_network(|network| network.slow_links.push(link.clone())).await?;
        sleep(lasts).await;
        self.change_network(|network| network.slow_links.retain(|other| *other != link)).await
    }
}
