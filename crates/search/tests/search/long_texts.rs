//! Hits whose peptides and USIs are as long as may be. A frame that outgrew the limit would break
//! the link that all of a leaf's labs share.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{Distinct, Entry, HitRef, LabId, Query, SearchOptions};
use spectramesh_search::*;

const ENTRIES: u8 = 200;
const LONGEST: [u8; Entry::MAX_PEPTIDE_BYTES] = [b'A'; Entry::MAX_PEPTIDE_BYTES];

/// For a lab's rank and a query entry: how many hits it sends, their score, and the length of each
/// text.
type Behaviour = fn(u16, u8) -> (u32, u32, usize);

const HONEST: (u32, u32, usize) = (100, 500_000, 60);
const LONG_WINDED: (u32, u32, usize) = (100, 900_000, LONGEST.len());
const NOTHING: (u32, u32, usize) = (0, 0, 0);

/// Puts so many batches to a leaf at once. Returns what its parent reads about each batch: every
/// lab's outcome, and how many hits came with it.
fn relay(labs: u16, batches: u64, behaviour: Behaviour) -> Vec<BTreeMap<u16, (Outcome, usize)>> {
    relay_with(Duration::ZERO, labs, batches, behaviour)
}

/// The replies may wait so long in all for the ration that the labs share.
fn relay_with(
    patience: Duration,
    labs: u16,
    batches: u64,
    behaviour: Behaviour,
) -> Vec<BTreeMap<u16, (Outcome, usize)>> {
    let (now, mut leaf) = (Instant::now(), Aggregator::new(Tuning::default()));
    let parent = leaf.add_parent(now);
    let pin = Pin { deposits: 1, retired: 0, after: 0 };
    let targets: Vec<_> =
        (0..labs).map(|ordinal| Target::new(LabId(ordinal.into()), ordinal, pin)).collect();
    for &Target { lab, .. } in &targets {
        let child = leaf.add_child(ChildKind::Lab(lab), now);
        leaf.handle_child_message(
            child,
            Up::Routes { version: 0, routes: vec![Route::new(lab, 0)] },
            now,
        );
    }
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let options = SearchOptions { k: 100, distinct: Distinct::Spectrum, ..Default::default() };
    let params =
        Arc::new(BatchParams { options, researcher: "r".into(), ..BatchParams::default() });
    let entries = QuerySubset::all(Arc::new(PackedBatch::new(&vec![query; ENTRIES.into()])));
    for id in 0..batches {
        let (params, targets, entries) = (params.clone(), targets[..].into(), entries.clone());
        let request = Request {
            id,
            budget_ms: 900,
            is_first_wave: false,
            word: Default::default(),
            params,
            targets,
            entries,
        };
        leaf.handle_parent_message(parent, Down::Request(request), now);
    }

    // The labs read all the requests, and then reply at once.
    let (mut now, mut requests) = (now, Vec::new());
    for _ in 0..5 {
        now += Duration::from_millis(50);
        for command in leaf.poll(now) {
            let Command::SendDown(child, messages) = command else { continue };
            for message in messages {
                match message {
                    Down::Request(request) => requests.push((child, request)),
                    Down::Timestamp { micros, is_ping: true } => {
                        leaf.handle_child_message(child, Up::Pong(micros), now);
                    }
                    _ => {}
                }
            }
        }
        if requests.len() as u64 == u64::from(labs) * batches {
            break;
        }
    }
    let (mut limits, ration, until) = (HashMap::new(), UplinkRation::default(), now + patience);
    for (child, request) in requests {
        let limit = limits.entry(child).or_insert_with(|| InboundLimit::new(ration.clone(), now));
        let frame = wire::encode_up(&[Up::Reply(reply(&request, behaviour))]);
        assert!(frame.len() <= wire::MAX_FRAME_BYTES, "the lab could not have sent this");
        let mut sent: Vec<_> = wire::decode_up(&frame).map(Result::unwrap).collect();
        while let [Up::Reply(reply)] = &sent[..]
            && now < until
            && limit.must_wait_for_uplink(&reply.hits, now)
        {
            now += Duration::from_millis(20);
        }
        limit.admit_frame(frame.len(), &mut sent, now);
        sent.into_iter().for_each(|up| leaf.handle_child_message(child, up, now));
    }

    let mut read = vec![BTreeMap::new(); batches as usize];
    for command in leaf.poll(now) {
        let Command::SendUp(_, messages) = command else { continue };
        let frame = wire::encode_up(&messages);
        assert!(frame.len() <= wire::MAX_FRAME_BYTES, "a frame of {} bytes", frame.len());
        for message in wire::decode_up(&frame) {
            let Up::Reply(reply) = message.unwrap() else { continue };
            for (ordinal, outcome) in reply.outcomes {
                let hits = reply.hits.iter().filter(|(_, hit)| hit.lab == ordinal).count();
                read[reply.id as usize].insert(ordinal, (outcome, hits));
            }
        }
    }
    read
}

fn reply(request: &Request, behaviour: Behaviour) -> Reply {
    let (lab, mut hits) = (request.targets[0].ordinal, Hits::default());
    for entry in 0..ENTRIES {
        let (count, score, length) = behaviour(lab, entry);
        let text = &LONGEST[..length];
        for index in 0..count {
            let hit = HitRef {
                score,
                lab,
                deposit: 1,
                index,
                peptide: text,
                charge: 2,
                precursor_mz: 500.0,
                matched_peaks: 1,
                usi: text,
            };
            hits.push(entry, hit);
        }
    }
    Reply { id: request.id, outcomes: [(lab, Outcome::Covered)].into(), hits, ..Reply::default() }
}

#[test]
fn a_lab_that_fills_a_frame_is_missing_and_costs_the_others_nothing() {
    let read = relay(2, 1, |lab, entry| match (lab, entry) {
        (0, ..160) => LONG_WINDED,
        (0, _) => NOTHING,
        _ => HONEST,
    });
    assert_eq!(read[0][&1], (Outcome::Covered, 20_000));
    assert_eq!(read[0][&0], (Outcome::Missing(Reason::Overloaded), 0));
}

#[test]
fn a_lab_cannot_spread_the_same_bulk_over_many_batches() {
    let read = relay(2, 8, |lab, entry| match (lab, entry) {
        (0, ..30) => LONG_WINDED,
        (0, _) => NOTHING,
        _ => HONEST,
    });
    assert!(read.iter().all(|batch| batch[&1].0 == Outcome::Covered));
    assert_eq!(read.iter().filter(|batch| batch[&0].0 == Outcome::Covered).count(), 1);
}

/// The labs share one ration, so the last two must wait for it.
#[test]
fn long_texts_of_many_labs_go_up_in_several_frames() {
    let read = relay_with(Duration::from_secs(1), 5, 1, |lab, entry| {
        if u16::from(entry % 5) == lab { LONG_WINDED } else { NOTHING }
    });
    assert_eq!(read[0].values().collect::<Vec<_>>(), [&(Outcome::Covered, 4000); 5]);
}

#[test]
fn many_full_replies_go_up_in_several_frames() {
    let read = relay(1, 12, |_, _| HONEST);
    assert!(read.iter().all(|batch| batch[&0] == (Outcome::Covered, 20_000)));
}

/// Each lab keeps to its own ration, and together they would pass what a link may queue.
#[test]
fn labs_that_spend_their_rations_together_do_not_fill_the_uplink() {
    const LINK_QUEUE_BYTES: usize = 32 << 20;
    let read =
        relay(10, 1, |lab, entry| if u16::from(entry % 10) == lab { LONG_WINDED } else { NOTHING });
    let bytes: usize = read[0].values().map(|(_, hits)| hits * 2 * LONGEST.len()).sum();
    assert!(bytes <= LINK_QUEUE_BYTES, "{bytes} bytes of texts go up at once");
    assert_eq!(read[0].values().filter(|it| **it == (Outcome::Covered, 2000)).count(), 7);
}
