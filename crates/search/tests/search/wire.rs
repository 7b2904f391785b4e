//! Whatever bytes a peer sends, decoding them and acting on them neither panics nor lies.

use std::sync::Arc;
use std::time::Instant;

use proptest::prelude::*;
use spectra::{Hit, LabId, Outline, Query};
use spectramesh_search::*;

fn query(key: u32) -> Query {
    Query { key, charge: 2, peaks: [(200_000, 255), (900_000, 40)].into_iter().collect() }
}

fn request() -> Down {
    let params = BatchParams { researcher: "r".into(), ..BatchParams::default() };
    let target = Target::new(LabId(7), 3, Pin { deposits: 1, retired: 0, after: 0 });
    let entries =
        QuerySubset::all(Arc::new(PackedBatch::new(&[query(50_000_000), query(60_000_000)])));
    Down::Request(Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        word: Default::default(),
        params: params.into(),
        targets: [target].into(),
        entries,
    })
}

fn greeting() -> Vec<Up> {
    let mut outline = Box::new(Outline::new(true));
    outline.add(50_000_000, 2, || query(0).peaks);
    let routes = vec![Route::new(LabId(7), 0)];
    vec![
        Up::Outline { era: Default::default(), after: 0, through: 1, retired: 0, outline },
        Up::Routes { version: 0, routes },
    ]
}

fn reply(id: u64) -> Up {
    let hit = Hit {
        score: 5,
        lab: 3,
        deposit: 1,
        index: 0,
        peptide: "PEPK".into(),
        charge: 2,
        precursor_mz: 500.0,
        matched_peaks: 1,
        usi: None,
    };
    let mut hits = Hits::default();
    hits.push(0, (&hit).into());
    Up::Reply(Reply { id, outcomes: [(3, Outcome::Covered)].into(), hits, ..Reply::default() })
}

fn damaged(frame: &[u8], changes: &[(usize, u8)]) -> bytes::Bytes {
    let mut bytes = frame.to_vec();
    changes.iter().for_each(|&(at, byte)| bytes[at % frame.len()] = byte);
    bytes.into()
}

/// Runs one request through a leaf, with damage to the lab's greeting, the request and the reply.
fn replies_of_a_leaf(changes: [&[(usize, u8)]; 3]) -> Vec<Reply> {
    let (now, mut leaf) =
        (Instant::now(), Aggregator::new(Tuning { ceilings_from: 0, ..Tuning::default() }));
    let (parent, lab) = (leaf.add_parent(now), leaf.add_child(ChildKind::Lab(LabId(7)), now));
    let hear = |leaf: &mut Aggregator, frame: &[u8]| {
        wire::decode_up(frame)
            .flatten()
            .for_each(|message| leaf.handle_child_message(lab, message, now));
    };
    hear(&mut leaf, &damaged(&wire::encode_up(&greeting()), changes[0]));
    let requests =
        wire::decode_down(&damaged(&wire::encode_down(&[request()]).concat(), changes[1]));
    requests
        .into_iter()
        .flatten()
        .for_each(|message| leaf.handle_parent_message(parent, message, now));

    let (mut commands, mut replies) = (leaf.poll(now), Vec::new());
    while let Some(command) = commands.pop() {
        match command {
            Command::SendDown(_, messages) => {
                for message in messages {
                    let Down::Request(request) = message else { continue };
                    hear(&mut leaf, &damaged(&wire::encode_up(&[reply(request.id)]), changes[2]));
                }
            }
            Command::SendUp(_, messages) => replies.extend(messages),
            Command::Disconnect(_) => {}
        }
        commands.extend(leaf.poll(now));
    }
    replies
        .into_iter()
        .filter_map(|up| if let Up::Reply(reply) = up { Some(reply) } else { None })
        .collect()
}

#[test]
fn an_undamaged_request_is_answered() {
    assert_eq!(replies_of_a_leaf([&[]; 3])[0].hits.len(), 1);
}

#[test]
fn retirements_follow_only_a_reply_with_a_lab_that_is_ahead() {
    let refusal = |reason| Reply {
        id: 1,
        outcomes: [(3, Outcome::Missing(reason))].into(),
        ..Reply::default()
    };
    let behind = Up::Reply(refusal(Reason::Behind));
    assert_eq!(wire::encode_up(std::slice::from_ref(&behind))[1..], [0, 1, 1, 3, 2, 4, 0, 0, 0]);

    let ahead = Reply {
        named: vec![(3, Named { retired: vec![8, 2], ..Named::default() })],
        unvouched: vec![3],
        ..refusal(Reason::Ahead)
    };
    let sent = [Up::Reply(ahead), behind, Up::Reply(refusal(Reason::Ahead)), Up::Heartbeat];
    let received: Result<Vec<Up>, _> = wire::decode_from_lab(&wire::encode_up(&sent)).collect();
    assert_eq!(format!("{:?}", received.unwrap()), format!("{sent:?}"));
}

#[test]
fn a_frame_of_an_unknown_kind_is_refused() {
    let mut frame = wire::DownEncoder::default().encode(&[request()]).concat();
    assert!(wire::decode_down(&frame.clone().into()).is_ok());
    frame[0] = 99;
    for frame in [frame, vec![99]] {
        assert_eq!(wire::decode_down(&frame.into()).unwrap_err(), wire::WireError::Malformed);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn damaged_frames_do_no_harm(stage in 0usize..3, changes in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
        let mut all: [&[(usize, u8)]; 3] = [&[]; 3];
        all[stage] = &changes;
        for (_, hit) in replies_of_a_leaf(all).iter().flat_map(|reply| reply.hits.iter()) {
            prop_assert!(hit.lab == 3 && hit.score <= 1_000_000);
        }
    }
}

/// A fuzzer found that a negative one aborted the leaf.
#[test]
fn a_request_with_an_impossible_tolerance_is_malformed() {
    for ppm in [-1.0, f64::NAN, f64::INFINITY] {
        let Down::Request(mut request) = request() else { unreachable!() };
        Arc::make_mut(&mut request.params).options.precursor =
            spectra::PrecursorTolerance::Ppm(ppm);
        assert!(
            wire::decode_down(&wire::encode_down(&[Down::Request(request)]).concat().into())
                .is_err()
        );
    }
}

/// No lab applies its policy or a budget to a lease refresh.
#[test]
fn a_lease_refresh_cannot_carry_a_spectrum() {
    let Down::Request(search) = request() else { unreachable!() };
    let params = Arc::new(BatchParams { work: Work::LeaseRefresh, ..BatchParams::default() });
    let is_accepted = |entries| {
        let request = Request { params: params.clone(), entries, ..search.clone() };
        wire::decode_down(&wire::encode_down(&[Down::Request(request)]).concat().into()).is_ok()
    };
    assert!(is_accepted(QuerySubset::all(Arc::new(PackedBatch::new(&[])))));
    assert!(!is_accepted(search.entries.clone()));
}

#[test]
fn a_labs_lists_are_refused_before_they_take_much_memory() {
    let decode = |messages: &[Up]| {
        let frame = wire::encode_up(messages);
        wire::decode_from_lab(&frame).try_fold(0, |count, message| message.map(|_| count + 1))
    };
    let with_ceilings =
        |count| Up::Reply(Reply { ceilings: vec![(0, Vec::new()); count], ..Reply::default() });
    assert_eq!(decode(&[with_ceilings(2 << 20)]), Err(wire::WireError::LongLists));
    assert_eq!(decode(&vec![with_ceilings(100); 20_000]), Err(wire::WireError::LongLists));

    let mut outline = Box::new(Outline::new(true));
    (0..100_000).for_each(|bin| outline.add(2000 * bin, 2, Default::default));
    let outline = Up::Outline { era: EraId(1), after: 0, through: 1, retired: 0, outline };
    let outcomes = [(u16::MAX, Outcome::Missing(Reason::Behind))].into();
    let reply = Up::Reply(Reply { id: 1 << 40, outcomes, ..Reply::default() });
    assert_eq!(decode(&[vec![outline], vec![reply; 100_000]].concat()), Ok(100_001));
}

#[test]
fn the_pins_of_two_thousand_labs_take_eighteen_bytes_each() {
    let bytes_with = |labs: u16| {
        let Down::Request(request) = request() else { unreachable!() };
        let target = |ordinal: u16| Target {
            history: spectra::History { deposits: 100, hash: [255; 8] },
            ..Target::new(LabId(ordinal.into()), ordinal, Pin { deposits: 100, ..Pin::default() })
        };
        let request = Request { targets: (0..labs).map(target).collect(), ..request };
        wire::encode_down(&[Down::Request(request)]).concat().len()
    };
    assert_eq!(bytes_with(2000) - bytes_with(0), 35_745);
}
