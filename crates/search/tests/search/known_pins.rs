//! However a link shortens its requests, and however its frames overtake each other, the child reads
//! what the parent meant.

use std::sync::Arc;

use bytes::Bytes;
use rand::prelude::*;
use spectra::{History, LabId, Query};
use spectramesh_search::wire::{DownDecoder, DownEncoder, WireError};
use spectramesh_search::*;

const SECOND: u64 = 1_000_000;

fn targets(labs: u16, deposits: u32) -> Vec<Target> {
    let target = |ordinal: u16| Target {
        history: History { deposits, hash: [255; 8] },
        ..Target::new(LabId(ordinal.into()), ordinal, Pin { deposits, ..Pin::default() })
    };
    (0..labs).map(target).collect()
}

fn request(params: BatchParams, targets: &[Target]) -> Down {
    let query = Query { key: params.batch as u32, charge: 2, peaks: Default::default() };
    Down::Request(Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        params: params.into(),
        targets: targets.into(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&[query]))),
        word: Default::default(),
    })
}

#[derive(Default)]
struct Link(DownEncoder, DownDecoder);

impl Link {
    fn write(&mut self, micros: u64, targets: &[Target]) -> Bytes {
        let ping = Down::Timestamp { micros, is_ping: true };
        self.0.encode(&[ping, request(BatchParams::default(), targets)]).concat().into()
    }

    /// Returns the length of the frame, once its pong is back.
    fn exchange(&mut self, micros: u64, targets: &[Target]) -> usize {
        let frame = self.write(micros, targets);
        let messages = self.1.decode(&frame).unwrap();
        assert!(matches!(&messages[1], Down::Request(it) if it.targets[..] == *targets));
        self.0.hear(&[Up::Pong(micros)]);
        frame.len()
    }
}

#[test]
fn a_pin_that_has_not_changed_takes_one_bit() {
    let (mut link, mut all) = (Link::default(), targets(2000, 100));
    let empty = link.exchange(0, &[]);
    assert_eq!(link.exchange(1, &all) - empty, 35_745);
    assert_eq!(link.exchange(2, &all) - empty, 251);
    all[1000].history.hash[7] = 0;
    assert_eq!(link.exchange(3, &all) - empty, 251 + 18);
}

#[test]
fn a_frame_that_was_overtaken_for_too_long_is_refused_and_not_misread() {
    for (lists, is_read) in [(16, true), (17, false)] {
        let mut link = Link::default();
        link.exchange(0, &targets(3, 0));
        let late = link.write(1, &targets(3, 0));
        (1..=lists).for_each(|n| _ = link.exchange(u64::from(n) * 2 * SECOND, &targets(3, n)));
        match link.1.decode(&late).as_deref() {
            Ok([_, Down::Request(it)]) => assert!(is_read && it.targets[..] == targets(3, 0)),
            other => assert!(!is_read && other.is_err()),
        }
    }
}

#[test]
fn a_short_frame_cannot_stand_for_any_number_of_pins() {
    let (mut link, all) = (Link::default(), targets(u16::MAX, 1));
    link.exchange(0, &all);
    let frame = link.0.encode(&vec![request(BatchParams::default(), &all); 65]).concat();
    assert!(frame.len() < 1 << 20);
    assert_eq!(link.1.decode(&frame.into()).err(), Some(WireError::Malformed));
}

/// Mostly alike but for the researcher's own fields, and now and then different in just one other.
fn random_params(random: &mut StdRng) -> BatchParams {
    let researcher = format!("r{}", random.random::<u8>()).into();
    let (batch, spectra) = random.random();
    let mut params = BatchParams { researcher, batch, spectra, ..BatchParams::default() };
    match random.random_range(0..30) {
        0 => params.options.k = 3,
        1 => params.groups.push("friends".into()),
        2 => params.era = EraId(2),
        3 => params.as_of = true,
        4 => params.names_labs = true,
        5 => params.is_tentative = true,
        6 => params.require_lease = true,
        7 => params.is_repeat = true,
        8 => params.work = Work::Lookup("PEPK".into()),
        9 => params.context = Some(Default::default()),
        _ => {}
    }
    params
}

fn change_one(all: &mut Vec<Target>, random: &mut StdRng) {
    let place = random.random_range(0..all.len());
    match random.random_range(0..7) {
        0 => all[place].pin.deposits += 1,
        1 => all[place].pin.after ^= 1,
        2 => all[place].history.hash = random.random(),
        3 => all[place].retired_checksum = random.random(),
        4 => all[place].is_in_doubt ^= true,
        5 => all[place].lab = LabId(random.random()),
        _ => {
            all.insert(place, Target { lab: LabId(random.random()), ..all[place] });
            all[place + 1..].iter_mut().for_each(|later| later.ordinal += 1);
        }
    }
}

fn meaning(messages: &[Down]) -> Vec<(BatchParams, Vec<Target>, u32)> {
    let requests = messages.iter().filter_map(|message| {
        let Down::Request(Request { params, targets, entries, .. }) = message else { return None };
        Some(((**params).clone(), targets.to_vec(), entries.pack().entry(0).query.key()))
    });
    requests.collect()
}

#[test]
fn frames_and_pongs_may_come_in_any_order_while_the_pins_change() {
    for seed in 0..40 {
        let (random, mut link) = (&mut StdRng::seed_from_u64(seed), Link::default());
        let (mut all, mut frames, mut pongs) = (targets(40, 1), Vec::new(), Vec::new());
        let (mut sent, mut unshortened) = (0, 0);
        for step in 0..300 {
            if random.random_bool(0.1) {
                change_one(&mut all, random);
            }
            let (micros, is_ping) = (step * SECOND / 2, random.random());
            let mut messages = vec![Down::Timestamp { micros, is_ping }];
            for _ in 0..3 {
                let some = Vec::from_iter(all.iter().copied().filter(|_| random.random()));
                messages.push(request(random_params(random), &some));
            }
            let frame = Bytes::from(link.0.encode(&messages).concat());
            sent += frame.len();
            unshortened += wire::encode_down(&messages).concat().len();
            frames.push((step + random.random_range(0..10), frame, messages));
            frames.shuffle(random);
            for (_, frame, meant) in frames.extract_if(.., |(due, ..)| *due == step) {
                assert_eq!(meaning(&link.1.decode(&frame).unwrap()), meaning(&meant));
                if let Down::Timestamp { micros, is_ping: true } = meant[0] {
                    pongs.push((step + random.random_range(0..4), Up::Pong(micros)));
                }
            }
            pongs.extract_if(.., |(due, _)| *due == step).for_each(|(_, it)| link.0.hear(&[it]));
        }
        assert!(sent < unshortened * 2 / 3, "{sent} of {unshortened} bytes");
    }
}
