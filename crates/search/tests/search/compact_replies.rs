//! An aggregator's replies lose nothing as bits, and take far fewer bytes.

use proptest::collection::vec;
use proptest::prelude::*;
use spectra::{Hit, HitRef};
use spectramesh_search::*;

fn compact(reply: &Reply) -> bytes::Bytes {
    wire::encode_from_aggregator(&[Up::Reply(reply.clone()), Up::Heartbeat], 17)
}

fn read(frame: &[u8]) -> Option<Reply> {
    match wire::decode_up(frame).collect::<Result<Vec<_>, _>>().ok()?.as_slice() {
        [Up::Reply(reply), Up::Heartbeat] => Some(reply.clone()),
        _ => None,
    }
}

fn any_text() -> impl Strategy<Value = Vec<u8>> {
    let usual = r"([A-Z]{0,25}(\[(Oxidation|Acetyl|TMTpro|\+1\.5)\]-?)?){0,4}";
    prop_oneof![Just(Vec::new()), usual.prop_map(String::into_bytes), vec(any::<u8>(), 0..40)]
}

prop_compose! {
    fn any_hit()(
        (entry, charge, matched_peaks) in (prop_oneof![0..3u8, any::<u8>()], any::<u8>(), any::<u8>()),
        (lab, score) in (prop_oneof![0..9u16, any::<u16>()], any::<u32>()),
        [deposit, index] in any::<[u32; 2]>(),
        precursor_mz in prop_oneof![Just(582.3189), 300.0..2000.0, any::<u64>().prop_map(f64::from_bits)],
        (peptide, usi, context) in (any_text(), any_text(), any_text()),
    ) -> Hits {
        let (mut hits, peptide, usi) = (Hits::default(), &peptide[..], &usi[..]);
        let hit = HitRef { score, lab, deposit, index, peptide, charge, precursor_mz, matched_peaks, usi };
        hits.push_with_context(entry, hit, &context);
        hits
    }
}

prop_compose! {
    fn any_reply()(
        id in any::<u64>(),
        each in vec(any_hit(), 0..8),
        mut labs in vec((prop_oneof![0..9u16, any::<u16>()], 0..3usize), 0..12),
        is_sorted in any::<bool>(),
    ) -> Reply {
        if is_sorted {
            labs.sort_unstable();
        }
        let kinds = [Outcome::Covered, Outcome::Late, Outcome::Missing(Reason::Stalled)];
        let outcomes = labs.iter().map(|&(lab, kind)| (lab, kinds[kind])).collect();
        let mut reply = Reply { id, outcomes, unvouched: vec![1, 4], ..Reply::default() };
        reply.ceilings.push((2, vec![7, 900_000]));
        each.into_iter().for_each(|hit| reply.hits.append(hit));
        reply
    }
}

proptest! {
    #[test]
    fn any_reply_is_read_as_it_was(reply in any_reply()) {
        assert_eq!(read(&compact(&reply)), Some(reply));
    }

    #[test]
    fn damage_makes_no_panic(reply in any_reply(), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let mut frame = compact(&reply).to_vec();
        let length = frame.len();
        assert_eq!(read(&frame[..length - 2]), None);
        damage.into_iter().for_each(|(place, byte)| frame[place % length] = byte);
        let _ = read(&frame);
    }
}

/// Ten hits for each of twenty spectra, from a leaf of 32 labs.
fn usual_reply(usi: Option<&str>) -> Reply {
    let peptides = [
        "LVNELTEFAK",
        "YIC[Carbamidomethyl]DNQDTISSK",
        "TVM[Oxidation]ENFVAFVDK",
        "KVPQVSTPTLVEVSR",
    ];
    let outcomes = (0..32).map(|lab| (lab * 61, Outcome::Covered)).collect();
    let mut reply = Reply { id: 70_000, outcomes, ..Reply::default() };
    for number in 0..200u32 {
        let (entry, rank) = (number / 10, number % 10);
        let hit = Hit {
            score: 420_000 - 11_003 * rank,
            lab: (number * 7 % 32 * 61) as u16,
            deposit: 1 + number * 13 % 80,
            index: number * 7919 % 250_000,
            peptide: peptides[number as usize % 4].into(),
            charge: 2,
            precursor_mz: f64::from(60_000_000 + entry * 1_000_003 + number * 997 % 2400) / 1e5,
            matched_peaks: 6 + (number % 7) as u8,
            usi: usi.map(Into::into),
        };
        reply.hits.push(entry as u8, (&hit).into());
    }
    reply
}

#[test]
fn a_usual_reply_takes_two_fifths_and_an_older_link_gets_the_plain_one() {
    let reply = usual_reply(None);
    let messages = [Up::Reply(reply.clone())];
    let plain = wire::encode_up(&messages);
    assert_eq!(wire::encode_from_aggregator(&messages, 16), plain);
    assert!(
        5 * compact(&reply).len() <= 2 * plain.len(),
        "{} of {}",
        compact(&reply).len(),
        plain.len()
    );
}

#[test]
fn a_lab_may_send_none_and_no_frame_unpacks_into_more_than_a_frame() {
    assert!(wire::decode_from_lab(&compact(&usual_reply(None))).any(|it| it.is_err()));
    let reply = Up::Reply(usual_reply(Some(&"u".repeat(1000))));
    let is_read = |replies| {
        let frame = wire::encode_from_aggregator(&vec![reply.clone(); replies], 17);
        wire::decode_up(&frame).all(|it| it.is_ok())
    };
    assert_eq!([150, 170].map(is_read), [true, false]);
}
