//! The search protocol, as a relay, a lab and a gateway take it in.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use search::{
    Access, Aggregator, BatchParams, Budgets, ChildId, ChildKind, Command, Coordinator, Down, Hits,
    LeafLink, Lease, Member, Outcome, PackedBatch, ParentNode, PeaksFetch, Permission, Policy,
    Reason, Reply, Request, Route, SearchableState, Selection, Tuning, Up, View, wire,
};
use spectra::{Bins, HitRef, LabId, Outline, Query};

use crate::index_files;

const LAB: LabId = LabId(0);

static VIEW: LazyLock<View> = LazyLock::new(view);

fn view() -> View {
    let (mut view, mut bins, query) = (View::default(), Bins::default(), index_files::query());
    bins.insert(query.key, query.charge);
    view.add_bins(LAB, &bins);
    let (contact, retired) = Default::default();
    view.set_member(Member {
        id: LAB,
        name: "lab".into(),
        contact,
        deposits: 1,
        retired,
        history: Default::default(),
        is_confirmed: true,
    });
    view
}

fn outline(Query { key, charge, peaks }: Query) -> Up {
    let mut outline = Box::new(Outline::new(true));
    outline.add(key, charge, || peaks);
    Up::Outline { era: Default::default(), after: 0, through: 1, retired: 0, outline }
}

fn routes() -> Up {
    Up::Routes { version: 0, routes: vec![Route::new(LAB, 0)] }
}

fn tuning() -> Tuning {
    Tuning { ceilings_from: 0, ..Tuning::default() }
}

/// Whatever a node passes on, its neighbour must be able to read, or their link would break.
fn check_readable(commands: Vec<Command>) {
    for command in commands {
        match command {
            Command::SendDown(_, messages) => {
                wire::decode_down(&wire::encode_down(&messages).concat().into()).unwrap();
            }
            Command::SendUp(_, messages) => {
                let frame = wire::encode_from_aggregator(&messages, 17);
                assert!(wire::decode_up(&frame).all(|up| up.is_ok()));
            }
            _ => {}
        }
    }
}

fn later(now: Instant) -> impl Iterator<Item = Instant> {
    [0, 50, 400, 2000, 200_000].into_iter().map(move |ms| now + Duration::from_millis(ms))
}

pub fn down(bytes: &[u8]) {
    let Ok(messages) = wire::decode_down(&bytes.to_vec().into()) else { return };
    let (now, mut leaf) = (Instant::now(), Aggregator::new(tuning()));
    let (parent, child) = (leaf.add_parent(now), leaf.add_child(ChildKind::Lab(LAB), now));
    leaf.handle_child_message(child, routes(), now);
    leaf.handle_child_message(child, outline(index_files::query()), now);
    messages.iter().for_each(|message| leaf.handle_parent_message(parent, message.clone(), now));
    later(now).for_each(|now| check_readable(leaf.poll(now)));

    let state = SearchableState {
        hashes: &[[0; 8]; 4096],
        through: 1,
        retired: &[],
        era: Some(Default::default()),
        hinted: 0,
        retired_at_least: 0,
        damaged: false,
        keeps_up: true,
        lease: Lease::without_peers(1),
    };
    for everyone in [Permission::Trusted, Permission::Standard] {
        let policy = Policy::for_everyone(everyone);
        let mut access = Access { policy, budgets: Budgets::new(3, 0, 0) };
        let actions = LeafLink::new(LAB).handle_frame(messages.clone(), &state, &mut access, now);
        for Request { params, entries, .. } in actions.searches.iter().flatten() {
            index_files::search_sound_index(&params.options, entries.pack());
        }
    }
}

/// Each frame follows its length in one byte.
pub fn link(mut bytes: &[u8]) {
    let (mut first, mut second) = (wire::DownDecoder::default(), wire::DownDecoder::default());
    let mut encoder = wire::DownEncoder::default();
    while let Some(&length) = bytes.split_off_first()
        && let Some(frame) = bytes.split_off(..length.into())
        && let Ok(messages) = first.decode(&frame.to_vec().into())
    {
        let passed_on = second.decode(&exchange(&mut encoder, &messages).into()).unwrap();
        assert_eq!(messages.len(), passed_on.len());
        for pair in messages.iter().zip(&passed_on) {
            let (Down::Request(sent), Down::Request(read)) = pair else { continue };
            assert_eq!((&sent.targets, &sent.params), (&read.targets, &read.params));
            assert!(read.targets.is_sorted_by(|one, next| one.ordinal < next.ordinal));
        }
    }
}

/// Writes a frame, and answers its ping.
fn exchange(encoder: &mut wire::DownEncoder, messages: &[Down]) -> Vec<u8> {
    let frame = encoder.encode(messages).concat();
    if let Some(&Down::Timestamp { micros, is_ping: true }) = messages.first() {
        encoder.hear(&[Up::Pong(micros)]);
    }
    frame
}

pub fn link_seeds() -> Vec<Vec<u8>> {
    let (_, _, sent) = gateway(Instant::now());
    let request = sent.into_iter().find(|it| matches!(it, Down::Request(_))).unwrap();
    let (mut encoder, mut moved) = (wire::DownEncoder::default(), request.clone());
    if let Down::Request(moved) = &mut moved {
        moved.targets[0].pin.deposits += 1;
    }
    let frames = [0, 3_000_000, 6_000_000].map(|micros| {
        let ping = Down::Timestamp { micros, is_ping: true };
        let frame = exchange(&mut encoder, &[ping, request.clone(), moved.clone()]);
        [vec![frame.len().try_into().unwrap()], frame].concat()
    });
    vec![frames.concat()]
}

/// A gateway with one batch under way, and what it has sent to its one child.
fn gateway(now: Instant) -> (Coordinator, ChildId, Vec<Down>) {
    let mut gateway = Coordinator::new(tuning());
    let child = gateway.add_child(ChildKind::Aggregator, now);
    gateway.handle_child_message(child, routes(), now);
    submit(&mut gateway, now);
    let (researcher, groups) = Default::default();
    gateway.fetch_peaks(PeaksFetch { researcher, groups, lab: LAB, deposit: 1, index: 0 }, now);
    let sent = gateway.poll(now).into_iter().flat_map(|command| match command {
        Command::SendDown(_, messages) => messages,
        _ => Vec::new(),
    });
    let sent = sent.collect();
    (gateway, child, sent)
}

fn submit(gateway: &mut Coordinator, now: Instant) {
    let packed = PackedBatch::new(&[index_files::query(), index_files::query()]);
    let batch = VIEW.route(BatchParams::default(), packed, &Selection::default());
    gateway.submit(batch, now + Duration::from_secs(1), now);
}

/// The frame comes to a gateway from an aggregator, and to a leaf from a lab.
pub fn up(bytes: &[u8]) {
    let now = Instant::now();
    let messages = || wire::decode_up(bytes).map_while(Result::ok);
    let is_sound = |(entry, hit): (u8, HitRef)| entry < 2 && (hit.lab, hit.deposit) == (0, 1);
    let (mut gateway, child, sent) = gateway(now);
    messages().for_each(|message| gateway.handle_child_message(child, message, now));
    // This one is routed by whatever the child has just said.
    submit(&mut gateway, now);
    later(now).for_each(|now| check_readable(gateway.poll(now)));
    let answers = gateway.take_answers();
    assert_eq!(answers.len(), 2);
    for (_, answer) in answers {
        assert!(answer.hits.iter().all(is_sound));
        assert!(answer.hits.is_empty() || answer.missing.is_empty());
    }

    let mut leaf = Aggregator::new(tuning());
    let (parent, lab) = (leaf.add_parent(now), leaf.add_child(ChildKind::Lab(LAB), now));
    let ask = |leaf: &mut Aggregator| {
        sent.iter().for_each(|message| leaf.handle_parent_message(parent, message.clone(), now));
    };
    leaf.handle_child_message(lab, routes(), now);
    ask(&mut leaf);
    for mut message in messages() {
        // The seeds answer the gateway's request, whose number is one less than the leaf's.
        if let Up::Reply(reply) = &mut message {
            reply.id = reply.id.wrapping_add(1);
        }
        leaf.handle_child_message(lab, message, now);
    }
    ask(&mut leaf);
    for commands in later(now).map(|now| leaf.poll(now)) {
        for command in &commands {
            let Command::SendUp(_, messages) = command else { continue };
            let has_sound_hits =
                |up: &Up| !matches!(up, Up::Reply(it) if !it.hits.iter().all(is_sound));
            assert!(messages.iter().all(has_sound_hits));
        }
        check_readable(commands);
    }
}

pub fn down_seeds() -> Vec<Vec<u8>> {
    let (_, _, mut sent) = gateway(Instant::now());
    sent.extend([
        Down::Cancel(1),
        Down::CatchUpHint(VIEW.catch_up_hint(VIEW.roster()[0].id).unwrap()),
    ]);
    vec![wire::encode_down(&sent).concat()]
}

pub fn up_seeds() -> Vec<Vec<u8>> {
    let (_, _, sent) = gateway(Instant::now());
    let Some(Down::Request(request)) =
        sent.iter().find(|message| matches!(message, Down::Request(_)))
    else {
        panic!("the gateway sent no ask");
    };
    let (mut hits, precursor_mz) = (Hits::default(), index_files::PRECURSOR_MZ);
    for (index, peptide) in [(0, b"PEPK"), (1, b"PEPR")] {
        let (score, lab, deposit, charge, matched_peaks) = (900 - index, 0, 1, 2, 1);
        let usi = b"mzspec:PXD000001:run:scan:1";
        hits.push(
            0,
            HitRef {
                score,
                lab,
                deposit,
                index,
                peptide,
                charge,
                precursor_mz,
                matched_peaks,
                usi,
            },
        );
    }
    let refusal = Reply::refusing(request, Reason::Stalled);
    let covered = Reply { outcomes: [(0, Outcome::Covered)].into(), hits, ..refusal.clone() };
    let bounded = Reply { ceilings: vec![(0, vec![0, 5])], ..refusal };
    let frames = [
        vec![Up::Reply(covered), Up::Pong(1)],
        vec![Up::Reply(bounded), Up::Heartbeat],
        vec![outline(index_files::query()), routes()],
    ];
    let in_both =
        |frame: &Vec<Up>| [16, 17].map(|it| wire::encode_from_aggregator(frame, it).to_vec());
    frames.iter().flat_map(in_both).collect()
}
