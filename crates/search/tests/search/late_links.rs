//! A leaf judges its links by labs, however many nodes each has.

use std::time::{Duration, Instant};

use spectra::LabId;
use spectramesh_search::*;

const STEP: Duration = Duration::from_millis(10);
const LATE: Duration = Duration::from_millis(150);

/// What a leaf tells its parent once the pongs of some of these (lab, is late) nodes have been late
/// for half a second: the labs that it calls late, and those that it has measured as late.
fn late_labs(nodes: &[(u32, bool)]) -> [Vec<u32>; 2] {
    let (start, mut leaf) = (Instant::now(), Aggregator::new(Tuning::default()));
    let parent = leaf.add_parent(start);
    let mut late_children = Vec::new();
    for &(lab, is_late) in nodes {
        let child = leaf.add_child(ChildKind::Lab(LabId(lab)), start);
        let routes = vec![Route::new(LabId(lab), 0)];
        leaf.handle_child_message(child, Up::Routes { version: 0, routes }, start);
        late_children.extend(is_late.then_some(child));
    }
    let mut pongs: Vec<(Instant, ChildId, u64)> = Vec::new();
    let mut told = [Vec::new(), Vec::new()];
    for step in 0..250 {
        let now = start + step * STEP;
        for (_, child, stamp) in pongs.extract_if(.., |(due, ..)| *due <= now) {
            leaf.handle_child_message(child, Up::Pong(stamp), now);
        }
        let labs = nodes.iter().map(|&(lab, _)| LabId(lab)).collect();
        leaf.handle_parent_message(parent, Down::PingLabs { labs, at_once: true }, now);
        let micros = (now - start).as_micros() as u64;
        leaf.handle_parent_message(parent, Down::Timestamp { micros, is_ping: true }, now);
        for command in leaf.poll(now) {
            match command {
                Command::SendDown(child, frame) => {
                    let is_late = step >= 200 && late_children.contains(&child);
                    let due = if is_late { now + LATE } else { now };
                    pongs.extend(frame.into_iter().filter_map(|message| match message {
                        Down::Timestamp { micros, is_ping: true } => Some((due, child, micros)),
                        _ => None,
                    }));
                }
                Command::SendUp(_, frame) => frame.into_iter().for_each(|it| note(it, &mut told)),
                _ => {}
            }
        }
    }
    told
}

fn note(message: Up, [called, measured]: &mut [Vec<u32>; 2]) {
    match message {
        Up::LateLinks(labs) => *called = labs.into_iter().map(|lab| lab.0).collect(),
        Up::LinkLags(lags) => {
            // A parent keeps the last word on each lab.
            let lags = std::collections::BTreeMap::from_iter(lags).into_iter();
            *measured = lags.filter(|(_, lag)| *lag > 100).map(|(lab, _)| lab.0).collect();
        }
        _ => {}
    }
}

#[test]
fn one_late_lab_with_many_nodes_is_not_most_labs() {
    let told = late_labs(&[(0, true), (0, true), (0, true), (1, false), (2, false)]);
    assert_eq!(told, [vec![], vec![0]]);
}

#[test]
fn the_idle_nodes_of_late_labs_do_not_hide_them() {
    let nodes: Vec<_> = (0..9).map(|node| (node / 3, node % 4 == 0)).collect();
    assert_eq!(late_labs(&nodes), [[0, 1, 2], [0, 1, 2]]);
}
