//! What one lab's messages can and cannot make a leaf say.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Outline, Query};
use spectramesh_search::*;

/// A leaf with two labs, ranked 0 and 1. The first has published an empty outline of two deposits.
struct Leaf {
    relay: Aggregator,
    parent: ParentId,
    lab: ChildId,
    now: Instant,
}

fn outline(retired: u32) -> Up {
    Up::Outline {
        era: Default::default(),
        after: 0,
        through: 2,
        retired,
        outline: Box::new(Outline::new(true)),
    }
}

impl Leaf {
    fn new(retired: u32) -> Leaf {
        let (now, mut relay) = (Instant::now(), Aggregator::new(Tuning::default()));
        let parent = relay.add_parent(now);
        let [lab, _] = [0, 1].map(LabId).map(|lab| {
            let child = relay.add_child(ChildKind::Lab(lab), now);
            let routes = vec![Route::new(lab, 0)];
            relay.handle_child_message(child, Up::Routes { version: 0, routes }, now);
            child
        });
        relay.handle_child_message(lab, outline(retired), now);
        Leaf { relay, parent, lab, now }
    }

    /// Returns the number of the request that the first lab gets, if it gets one.
    fn request(&mut self, pin: Pin) -> Option<u64> {
        let query =
            Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
        let params = BatchParams { researcher: "r".into(), ..BatchParams::default() };
        let request = Request {
            id: 1,
            budget_ms: 900,
            is_first_wave: false,
            word: Default::default(),
            params: params.into(),
            targets: (0..2)
                .map(|ordinal| Target::new(LabId(ordinal.into()), ordinal, pin))
                .collect(),
            entries: QuerySubset::all(Arc::new(PackedBatch::new(&[query]))),
        };
        self.relay.handle_parent_message(self.parent, Down::Request(request), self.now);
        self.relay.poll(self.now).into_iter().find_map(|command| match command {
            Command::SendDown(child, frame) if child == self.lab => match frame.last() {
                Some(Down::Request(request)) => Some(request.id),
                _ => None,
            },
            _ => None,
        })
    }

    /// What goes up about the first lab, after it has sent these outcomes in so many replies.
    fn passes_up(&mut self, outcomes: usize, replies: usize) -> Vec<Outcome> {
        let id = self.request(Pin { deposits: 3, retired: 0, after: 0 }).unwrap();
        let reply = Reply {
            id,
            outcomes: vec![(0, Outcome::Covered); outcomes].into(),
            ..Reply::default()
        };
        (0..replies).for_each(|_| {
            self.relay.handle_child_message(self.lab, Up::Reply(reply.clone()), self.now)
        });
        let mut passed = Vec::new();
        for command in self.relay.poll(self.now + Duration::from_millis(500)) {
            let Command::SendUp(_, messages) = command else { continue };
            for message in messages {
                let Up::Reply(reply) = message else { continue };
                passed.extend(
                    reply.outcomes.iter().filter(|(ordinal, _)| *ordinal == 0).map(|pair| pair.1),
                );
            }
        }
        passed
    }
}

#[test]
fn an_outline_without_a_retired_deposit_rules_nothing_out_for_a_pin_that_has_it() {
    assert!(Leaf::new(1).request(Pin { deposits: 2, retired: 0, after: 0 }).is_some());
    assert!(Leaf::new(1).request(Pin { deposits: 2, retired: 1, after: 0 }).is_none());
    assert!(Leaf::new(0).request(Pin { deposits: 2, retired: 1, after: 0 }).is_none());
}

/// A frame that outgrew the limit would break the link that all the leaf's labs share.
#[test]
fn a_lab_cannot_swell_what_goes_up() {
    assert_eq!(Leaf::new(0).passes_up(1000, 1), [Outcome::Missing(Reason::Invalid)]);
    assert_eq!(Leaf::new(0).passes_up(1, 1000), [Outcome::Covered]);
}

#[test]
fn one_frame_cannot_keep_a_leaf_busy() {
    let is_read =
        |messages: &[Up]| wire::decode_up(&wire::encode_up(messages)).all(|up| up.is_ok());
    assert!(is_read(&[outline(0), Up::Heartbeat]));
    assert!(!is_read(&[outline(0), outline(0)]));
    assert!(!is_read(&vec![Up::Heartbeat; 1 << 20]));
}

/// Behind a one-way cut, a lab still publishes its deposits, and answers nothing.
#[test]
fn only_an_answer_ends_a_labs_probation() {
    let (mut leaf, pin) = (Leaf::new(0), Pin { deposits: 3, retired: 0, after: 0 });
    assert!(leaf.request(pin).is_some());
    for _ in 0..400 {
        leaf.now += Duration::from_millis(5);
        leaf.relay.poll(leaf.now);
    }
    let routes = Up::Routes { version: 0, routes: vec![Route::new(LabId(0), 0)] };
    for (message, is_offered) in [(outline(0), false), (routes, false), (Up::Pong(0), true)] {
        leaf.relay.handle_child_message(leaf.lab, message, leaf.now);
        assert_eq!(leaf.relay.routes().contains(&Route::new(LabId(0), 0)), is_offered);
    }
}

#[test]
fn a_silent_lab_of_two_nodes_is_given_up_as_soon_as_one_of_one_node() {
    let mut leaf = Leaf::new(0);
    let second_node = leaf.relay.add_child(ChildKind::Lab(LabId(0)), leaf.now);
    let routes = vec![Route::new(LabId(0), 1)];
    leaf.relay.handle_child_message(second_node, Up::Routes { version: 0, routes }, leaf.now);
    let start = leaf.now;
    for command in leaf.relay.poll(start) {
        if let Command::SendDown(child, _) = command {
            leaf.relay.handle_child_message(child, Up::Pong(0), start);
        }
    }
    leaf.request(Pin { deposits: 3, retired: 0, after: 0 }).unwrap();

    let mut given_up_at = [None; 2];
    for elapsed_ms in (5..900).step_by(5) {
        for command in leaf.relay.poll(start + Duration::from_millis(elapsed_ms)) {
            let Command::SendUp(_, messages) = command else { continue };
            for message in messages {
                let Up::Reply(reply) = message else { continue };
                for (lab, outcome) in reply.outcomes {
                    if outcome == Outcome::Missing(Reason::Stalled) {
                        given_up_at[usize::from(lab)] = Some(elapsed_ms);
                    }
                }
            }
        }
    }
    assert!(given_up_at[1].is_some());
    assert_eq!(given_up_at[0], given_up_at[1]);
}

#[test]
fn an_outline_of_another_era_rules_nothing_out() {
    let is_asked = |outlines: &[(u64, u32)]| {
        let mut leaf = Leaf::new(0);
        for &(era, after) in outlines {
            let (era, outline) = (EraId(era), Box::new(Outline::new(true)));
            let outline = Up::Outline { era, after, through: 2, retired: 0, outline };
            leaf.relay.handle_child_message(leaf.lab, outline, leaf.now);
        }
        // The batch is of era 0.
        leaf.request(Pin { deposits: 2, retired: 0, after: 0 }).is_some()
    };
    assert!(!is_asked(&[]) && is_asked(&[(7, 0)]));
    assert!(is_asked(&[(7, 0), (0, 1)]), "a part of an outline counts for the whole");
    assert!(!is_asked(&[(7, 0), (0, 0)]));
}
