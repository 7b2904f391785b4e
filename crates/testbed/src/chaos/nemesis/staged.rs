//! Faults that are aimed at a removal, because chance would seldom put them in the right place.

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::{Nemesis, Target};
use crate::chaos::schedule::{Apart, Direction, Fault, Harm, Reach, Track};
use crate::chaos::stage::Lab;

/// The cut begins this long before the lab leaves, and outlasts the 10 s in which searches must stop.
const CUT_AHEAD: Duration = Duration::from_secs(1);
const CUT_LASTS: Duration = Duration::from_secs(15);

impl<'a> Nemesis<'a> {
    /// Keeps one gateway from hearing that a lab has left, which it does after `leaves_after`.
    pub async fn hide_departure(
        &self,
        seed: u64,
        leaves_after: Duration,
        until: Duration,
    ) -> Result<()> {
        let after = leaves_after.saturating_sub(CUT_AHEAD);
        sleep(after).await;
        let lasts = CUT_LASTS.min(until.saturating_sub(self.stage.now()));
        let harm = Harm::Cut(Direction::Both, Apart::Directory);
        let fault = Fault { after, harm, reach: Reach::One, lasts, seed };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let target = self.aim(Track::Gateways, &fault, &mut random).await;
        let target = target.expect("a mesh has gateways");
        self.strike(Track::Gateways, fault, &target, &mut random).await.map(drop)
    }

    /// Again and again, lets the nodes of a lab take changes that they cannot tell each other.
    pub async fn keep_nodes_apart(&self, lab: &'a Lab, seed: u64, until: Duration) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(202);
        loop {
            let after = Duration::from_millis(random.random_range(4_000..16_000));
            let lasts = Duration::from_millis(random.random_range(2_000..5_000));
            if self.stage.now() + after + lasts > until {
                return Ok(());
            }
            sleep(after).await;
            let (harm, seed) = (Harm::InTurns, random.random());
            if !self.strike_lab(lab, Fault { after, harm, reach: Reach::All, lasts, seed }).await? {
                return Ok(());
            }
        }
    }

    /// The first node runs alone for half the time, and the others without it for the rest.
    pub(super) async fn run_in_turns(&self, target: &Target<'a>, lasts: Duration) -> Result<()> {
        let (first, others) = target.group.split_at(1);
        self.kill(others).await;
        sleep(lasts / 2).await;
        self.kill(first).await;
        self.restart(others).await?;
        sleep(lasts / 2).await;
        self.restart(first).await
    }
}
