//! Every kind of message between nodes: how to make samples of it, and how to read one.

use std::sync::Arc;

use search::{
    BatchParams, CatchUpHint, Down, Hits, Named, Outcome, PackedBatch, PeaksFetch, QuerySubset,
    Reply, Request, ShedCounts, Target, Up, notice_frame, pieces, wire,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use spectra::{Bins, Hit, LabId, Outline, Query};

use crate::exploring;

pub struct Kind {
    pub name: &'static str,
    pub make: fn() -> Vec<Vec<u8>>,
    pub read: fn(&[u8]) -> Option<Reading>,
}

/// What the bytes mean, and how today's code writes that.
pub type Reading = (Value, Vec<u8>);

pub fn all() -> Vec<Kind> {
    use directory::fuzzing::{PeerRequest, PeerResponse, Request, Response};
    vec![
        plain::<net::fuzzing::Hello>("hello"),
        plain::<net::fuzzing::Welcome>("welcome"),
        plain::<net::enrolment::SignRequest>("enrolment"),
        plain::<net::enrolment::SignReply>("enrolment-reply"),
        plain::<net::Signed>("signed"),
        plain::<directory::RetirementNotice>("notice"),
        plain::<Request>("directory"),
        plain::<Response>("directory-reply"),
        plain::<PeerRequest>("replica"),
        plain::<PeerResponse>("replica-reply"),
        plain::<lab::fuzzing::Message>("lab-peer"),
        Kind { name: "up", make: frames_up, read: read_up },
        Kind { name: "up-from-aggregator", make: compact_frames_up, read: read_compact_up },
        Kind { name: "down", make: frames_down, read: read_down },
        Kind { name: "other-frame", make: other_frames, read: read_other },
    ]
}

fn bytes_of(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn plain<T: Serialize + DeserializeOwned>(name: &'static str) -> Kind {
    let make = || explore::<T>().iter().map(bytes_of).collect();
    let read = |bytes: &[u8]| {
        let value: T = postcard::from_bytes(bytes).ok()?;
        Some((json!(value), bytes_of(&value)))
    };
    Kind { name, make, read }
}

fn explore<T: Serialize + DeserializeOwned>() -> Vec<T> {
    let mut bins = Bins::default();
    bins.insert(query().key, 2);
    exploring::explore(&[bytes_of(&bins), bytes_of(&"42")])
}

fn query() -> Query {
    Query {
        key: 50_000_000,
        charge: 2,
        peaks: [(200_000, 255), (900_000, 40)].into_iter().collect(),
    }
}

fn hits() -> Hits {
    let mut hit = Hit {
        score: 750_000,
        lab: 3,
        deposit: 4,
        index: 500,
        peptide: "PEPK".into(),
        charge: 2,
        precursor_mz: 500.25,
        matched_peaks: 6,
        usi: None,
    };
    let mut hits = Hits::default();
    hits.push(0, (&hit).into());
    hit.usi = Some("mzspec:PXD000001:run:scan:7".into());
    hits.push_with_context(1, (&hit).into(), b"NCBITaxon:9606");
    hits
}

fn frames_up() -> Vec<Vec<u8>> {
    let covered = Reply { id: 9, outcomes: [(3, Outcome::Covered)].into(), ..Reply::default() };
    let naming = |named| Reply { named: vec![(3, named)], ..covered.clone() };
    let with_hits =
        [vec![], vec![3]].map(|unvouched| Reply { hits: hits(), unvouched, ..covered.clone() });
    let replies = explore::<Named>().into_iter().map(naming).chain(with_hits).map(Up::Reply);
    let mut all = explore::<Up>();
    let mut summarised = all.iter().find(|up| matches!(up, Up::Outline { .. })).cloned();
    if let Some(Up::Outline { outline, .. }) = &mut summarised {
        **outline = Outline::new(true);
        outline.add(query().key, 2, || query().peaks);
    }
    all.extend(replies.chain(summarised));
    all.into_iter().map(|up| wire::encode_up(&[up]).to_vec()).collect()
}

fn compact_frames_up() -> Vec<Vec<u8>> {
    let mut hits = hits();
    let modified = "[Acetyl]-AC[Carbamidomethyl]M[Oxidation]K[TMT6plex]K[TMTpro]S[Phospho]K[Acetyl]\
                    N[Deamidated]K[iTRAQ4plex]K[+42.5][TMT6plex]-[TMTpro]-[Gln->pyro-Glu]-[iTRAQ4plex]-";
    let first = Hit::from(hits.iter().next().unwrap().1);
    let odd = Hit { peptide: modified.into(), precursor_mz: 500.250_001, lab: 900, ..first };
    hits.push(1, (&odd).into());
    let outcomes = vec![(3, Outcome::Covered), (40, Outcome::Late)].into();
    let reply = Up::Reply(Reply { id: 9, outcomes, hits, unvouched: vec![3], ..Reply::default() });
    vec![wire::encode_from_aggregator(&[reply], 17).to_vec()]
}

fn read_compact_up(frame: &[u8]) -> Option<Reading> {
    let (meaning, messages) = describe_up(frame)?;
    Some((meaning, wire::encode_from_aggregator(&messages, 17).to_vec()))
}

fn read_up(frame: &[u8]) -> Option<Reading> {
    let (meaning, messages) = describe_up(frame)?;
    Some((meaning, wire::encode_up(&messages).to_vec()))
}

fn describe_up(frame: &[u8]) -> Option<(Value, Vec<Up>)> {
    let messages = wire::decode_up(frame).collect::<Result<Vec<_>, _>>().ok()?;
    let describe = |message: &Up| match message {
        Up::Reply(Reply { hits, named, unvouched, .. }) => {
            let each = hits.iter().zip(hits.with_contexts()).map(|((entry, hit), (_, context))| {
                format!("{entry}: {:?} in {}", Hit::from(hit), String::from_utf8_lossy(context))
            });
            json!({"up": message, "hits": Vec::from_iter(each), "named": named, "unvouched": unvouched})
        }
        _ => json!(message),
    };
    Some((messages.iter().map(describe).collect(), messages))
}

fn request(params: BatchParams, target: Target) -> Down {
    let packed = match &params.work {
        work if work.is_lookup() => PackedBatch::for_lookup(),
        search::Work::LeaseRefresh => PackedBatch::new(&[]),
        _ => PackedBatch::new(&[query()]),
    };
    Down::Request(Request {
        id: 5,
        budget_ms: 900,
        is_first_wave: true,
        word: Default::default(),
        params: params.into(),
        targets: [target].into(),
        entries: QuerySubset::all(Arc::new(packed)),
    })
}

/// A sample is the frames of one link, since a frame leaves out what earlier ones have said.
fn frames_down() -> Vec<Vec<u8>> {
    let target = Target::new(LabId(7), 3, Default::default());
    let mut messages = vec![
        Down::Cancel(5),
        Down::ClockSlipped,
        Down::PingLabs { labs: vec![LabId(7)], at_once: true },
        Down::CheckLab(LabId(7)),
    ];
    messages.extend(explore::<ShedCounts>().into_iter().map(Down::Shed));
    messages.extend(explore::<CatchUpHint>().into_iter().map(Down::CatchUpHint));
    messages.extend(explore::<PeaksFetch>().into_iter().map(|it| Down::PeaksFetch(5, it)));
    messages.extend(explore::<Target>().into_iter().map(|it| request(Default::default(), it)));
    messages.extend(explore::<BatchParams>().into_iter().map(|mut params| {
        params.options.k = 10;
        request(params, target)
    }));
    let mut barred = request(Default::default(), target);
    if let Down::Request(Request { entries, .. }) = &mut barred {
        let bars = [(0, &b"PEPK"[..], 900_000), (0, b"PEPR", 800_000)].into_iter();
        *entries = QuerySubset::all(Arc::new(entries.pack().with_limits(&[300_000], bars)));
    }
    messages.push(barred);
    let alike = |micros| {
        let batch = |batch| request(BatchParams { batch, ..Default::default() }, target);
        vec![Down::Timestamp { micros, is_ping: true }, batch(1), batch(2)]
    };
    let links = messages.into_iter().map(|message| vec![vec![message]]);
    links.chain([vec![alike(1), alike(2)]]).map(|frames| write_down(&frames)).collect()
}

fn write_down(frames: &[Vec<Down>]) -> Vec<u8> {
    let mut encoder = wire::DownEncoder::default();
    bytes_of(&Vec::from_iter(frames.iter().map(|messages| {
        let frame = encoder.encode(messages).concat();
        if let Some(&Down::Timestamp { micros, .. }) = messages.first() {
            encoder.hear(&[Up::Pong(micros)]);
        }
        frame
    })))
}

fn read_down(bytes: &[u8]) -> Option<Reading> {
    let mut decoder = wire::DownDecoder::default();
    let frames = postcard::from_bytes::<Vec<Vec<u8>>>(bytes).ok()?.into_iter();
    let frames =
        frames.map(|frame| decoder.decode(&frame.into()).ok()).collect::<Option<Vec<_>>>()?;
    Some((frames.iter().flatten().map(describe_down).collect(), write_down(&frames)))
}

/// A new variant needs a sample in [`frames_down`] too.
fn describe_down(message: &Down) -> Value {
    match message {
        Down::Request(Request {
            id, budget_ms, is_first_wave, params, targets, entries, ..
        }) => {
            let entries = entries.pack().iter().map(|entry| {
                let Query { key, charge, peaks } = entry.query.unpack();
                let peaks = Vec::from_iter(peaks.iter());
                let plain = json!([entry.number, entry.threshold, key, charge, peaks]);
                let bars = entry.bars.iter().map(|(peptide, score)| json!([peptide, score]));
                match entry.bars.is_empty() {
                    true => plain,
                    false => json!({"entry": plain, "bars": Vec::from_iter(bars)}),
                }
            });
            json!({"Request": {
                "id": id, "budget_ms": budget_ms, "is_first_wave": is_first_wave, "params": params,
                "targets": targets[..], "entries": Vec::from_iter(entries),
            }})
        }
        Down::Timestamp { micros, is_ping } => json!({"Timestamp": [micros, is_ping]}),
        Down::PeaksFetch(id, fetch) => json!({"PeaksFetch": [id, fetch]}),
        Down::CatchUpHint(hint) => json!({"CatchUpHint": hint}),
        Down::Shed(counts) => json!({"Shed": counts}),
        Down::Cancel(_) | Down::ClockSlipped | Down::PingLabs { .. } | Down::CheckLab(_) => {
            json!(format!("{message:?}"))
        }
    }
}

fn other_frames() -> Vec<Vec<u8>> {
    let reply = pieces::REPLY.cut(&mut b"reply".to_vec().into());
    let outline = pieces::OUTLINE.cut(&mut b"outline".to_vec().into());
    let notice = notice_frame::encode(b"notice");
    [&notice, &reply, pieces::TAKEN, &outline, pieces::OUTLINE_ABANDONED].map(<[u8]>::to_vec).into()
}

fn read_other(frame: &[u8]) -> Option<Reading> {
    if let Some(notice) = notice_frame::decode(frame) {
        Some((json!({"Notice": notice}), notice_frame::encode(notice).to_vec()))
    } else if pieces::is_piece(frame) {
        let pieces::Joined::Frame(mut whole) = pieces::Joiner::default().add(frame).ok()? else {
            return Some((json!("OutlineAbandoned"), pieces::OUTLINE_ABANDONED.to_vec()));
        };
        let (name, kind) = match pieces::OUTLINE.has(frame) {
            true => ("LastOfOutline", pieces::OUTLINE),
            false => ("LastPiece", pieces::REPLY),
        };
        Some((json!({name: whole[..]}), kind.cut(&mut whole).to_vec()))
    } else {
        (frame == pieces::TAKEN).then(|| (json!("Taken"), frame.to_vec()))
    }
}
