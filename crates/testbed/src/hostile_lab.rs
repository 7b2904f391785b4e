//! A member lab's node that means harm. It has a real certificate, and speaks on real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use net::{Authority, Endpoint, FrameReceiver, FrameSender, Identity, NetConfig, Service};
use node::config::{NodeConfig, RoleConfig};
use search::{Down, Outcome, Reply, Request, Route, Up, wire};
use spectra::{Hit, LabId, Outline, PackedQuery, Peaks, score};
use tokio::sync::oneshot;

use crate::mesh::{Duty, LocalMesh, PlannedNode};

/// The outlines of a flood take about 3 MB each.
const FLOOD_BINS: u32 = 50_000;
const PAUSE_BEFORE_DIALLING_AGAIN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Sends outlines to every aggregator of every tier, as fast as they read. The outlines claim
    /// no deposit, so they cannot make a leaf rule out the lab's honest nodes.
    Flood,
    /// Answers at the lab's leaves with perfect scores that no search could give.
    ImpossibleHits,
    /// Answers at the lab's leaves with perfect scores that pass every check of a hit.
    PlausibleHits,
}

/// Attacks from a thread of its own, until it is dropped.
pub struct HostileLab {
    _stop: oneshot::Sender<()>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    flood_bytes_to_leaves: AtomicU64,
    forged_replies: AtomicU64,
}

impl HostileLab {
    /// Becomes one more node of the lab at this place in the mesh's plan.
    pub fn start(mesh: &LocalMesh, place: usize, attack: Attack) -> Result<HostileLab> {
        let (lab, name) = (LabId(place as u32), &mesh.plan.labs[place].name);
        let identity = Identity::lab(format!("{name}-{attack:?}"), lab, name);
        let credentials = Authority::load(&mesh.folder.authority())?.issue(&identity, &[])?;
        let keys = credentials.save(&mesh.folder.node(&identity.name))?;
        let own_leaves = &mesh.plan.nodes_of(place)[0].leaves;
        let mut targets = Vec::new();
        for (id, node) in mesh.plan.nodes.iter().enumerate() {
            let is_aggregator = matches!(node.duty, Duty::Regional | Duty::Leaf);
            if is_aggregator && (attack == Attack::Flood || own_leaves.contains(&id)) {
                targets.push((address_of(mesh, node)?, node.duty == Duty::Leaf));
            }
        }
        let ((stop, stopped), counts) = (oneshot::channel(), Arc::<Counts>::default());
        let attacker = Attacker { lab, attack, counts: counts.clone() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    () = attacker.run(keys, targets) => {}
                    _ = stopped => {}
                }
            });
        });
        Ok(HostileLab { _stop: stop, counts })
    }

    /// What has left for the leaves, the sockets' buffers included.
    pub fn flood_bytes_to_leaves(&self) -> u64 {
        self.counts.flood_bytes_to_leaves.load(Relaxed)
    }

    pub fn forged_replies(&self) -> u64 {
        self.counts.forged_replies.load(Relaxed)
    }
}

fn address_of(mesh: &LocalMesh, aggregator: &PlannedNode) -> Result<String> {
    match NodeConfig::load(&mesh.folder.config(&aggregator.name))?.role {
        RoleConfig::Aggregator(config) => Ok(config.listen),
        _ => anyhow::bail!("{} is not an aggregator", aggregator.name),
    }
}

struct Attacker {
    lab: LabId,
    attack: Attack,
    counts: Arc<Counts>,
}

impl Attacker {
    /// Each target is an address, and whether it is a leaf's.
    async fn run(&self, keys: NetConfig, targets: Vec<(String, bool)>) {
        let endpoint = Endpoint::new(&keys).expect("the keys have just been written");
        let outline = (self.attack == Attack::Flood).then(large_outline);
        let attacks = targets.iter().map(async |(address, is_leaf)| {
            loop {
                if let Ok(connection) = endpoint.dial(address, Service::Search).await {
                    let (sender, receiver) = connection.split(wire::MAX_FRAME_BYTES);
                    let _ = match &outline {
                        Some(outline) => self.flood(&sender, outline, *is_leaf).await,
                        None => self.lie(&sender, receiver).await,
                    };
                    sender.close();
                }
                tokio::time::sleep(PAUSE_BEFORE_DIALLING_AGAIN).await;
            }
        });
        futures::future::join_all(attacks).await;
    }

    async fn flood(&self, sender: &FrameSender, outline: &Bytes, is_leaf: bool) -> Result<()> {
        sender.set_queue_limit(outline.len());
        loop {
            sender.send(outline.clone()).await?;
            let bytes = if is_leaf { outline.len() as u64 } else { 0 };
            self.counts.flood_bytes_to_leaves.fetch_add(bytes, Relaxed);
        }
    }

    async fn lie(&self, sender: &FrameSender, mut receiver: FrameReceiver) -> Result<()> {
        let offer = Up::Routes { version: 0, routes: vec![Route::new(self.lab, 0)] };
        sender.send(wire::encode_up(&[offer])).await?;
        let mut decoder = wire::DownDecoder::default();
        while let Some(frame) = receiver.next().await? {
            if search::notice_frame::decode(&frame).is_some() {
                continue;
            }
            let replies = decoder.decode(&frame)?.into_iter().filter_map(|message| match message {
                Down::Timestamp { micros, is_ping: true } => Some(Up::Pong(micros)),
                Down::Request(request) => Some(Up::Reply(self.forge(&request))),
                _ => None,
            });
            sender.send(wire::encode_up(&replies.collect::<Vec<_>>())).await?;
        }
        Ok(())
    }

    fn forge(&self, request: &Request) -> Reply {
        let target = request.targets[0];
        let outcomes = [(target.ordinal, Outcome::Covered)].into();
        let mut reply = Reply { id: request.id, outcomes, ..Reply::default() };
        for entry in request.entries.pack().iter().filter(|entry| entry.query.peak_count() > 0) {
            let turn = self.counts.forged_replies.load(Relaxed);
            let mut hit = Hit {
                lab: target.ordinal,
                deposit: target.pin.deposits,
                ..perfect_hit(entry.query)
            };
            match (self.attack, turn % 3) {
                (Attack::PlausibleHits, _) => {}
                (_, 0) => hit.matched_peaks = u8::MAX,
                (_, 1) => hit.precursor_mz = -1.0,
                _ => hit.precursor_mz += 1000.0,
            }
            reply.hits.push(entry.number, (&hit).into());
        }
        // Without a hit there is no lie to catch, and "covered" would be a plausible one.
        if reply.hits.is_empty() {
            return Reply::refusing(request, search::Reason::Overloaded);
        }
        self.counts.forged_replies.fetch_add(1, Relaxed);
        reply
    }
}

fn perfect_hit(query: PackedQuery) -> Hit {
    Hit {
        score: score::PERFECT,
        lab: 0,
        deposit: 1,
        index: 0,
        peptide: "FAKEK".into(),
        charge: query.charge().max(1),
        precursor_mz: f64::from(query.key()) / 1e5,
        matched_peaks: query.peak_count() as u8,
        usi: None,
    }
}

fn large_outline() -> Bytes {
    let mut outline = Box::new(Outline::new(true));
    (0..FLOOD_BINS).for_each(|bin| outline.add(30_000_000 + 2000 * bin, 2, Peaks::default));
    wire::encode_up(&[Up::Outline {
        era: Default::default(),
        after: 0,
        through: 0,
        retired: 0,
        outline,
    }])
}
