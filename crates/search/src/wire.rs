//! Messages as bytes. A frame is a version byte and any number of messages, end to end.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Ask, Down, Errand, Pack, Probes, Target, Terms, Up};

const VERSION: u8 = 1;
/// The fullest outline takes 27 MB.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
const MAX_BUDGET_MS: u32 = 120_000;
const MAX_K: u16 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the peer speaks search protocol {0} and this node {VERSION}; upgrade the older one")]
    Version(u8),
    #[error("the peer sent a malformed frame")]
    Malformed,
}

impl From<postcard::Error> for WireError {
    fn from(_: postcard::Error) -> Self {
        WireError::Malformed
    }
}

/// A [`Down`] as it is written. An ask's probes follow it: their length in four bytes, then theirs.
#[derive(Serialize, Deserialize)]
enum Head<T, L> {
    /// Without `terms` when they are those of the frame's previous ask.
    Ask {
        id: u64,
        budget_ms: u32,
        terms: Option<T>,
        targets: L,
    },
    Ping,
    Errand(u64, Errand),
}

fn append(frame: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, frame).expect("messages have known lengths")
}

pub fn encode_down(messages: &[Down]) -> Bytes {
    let size = |message: &Down| match message {
        Down::Ask(ask) => 64 + 8 * ask.targets.len() + 176 * ask.probes.len(),
        Down::Ping | Down::Errand(..) => 1,
    };
    let mut frame = Vec::with_capacity(1 + messages.iter().map(size).sum::<usize>());
    frame.push(VERSION);
    let mut previous_terms = None;
    for message in messages {
        if let Down::Errand(id, errand) = message {
            frame = append(frame, &Head::<(), ()>::Errand(*id, errand.clone()));
            continue;
        }
        let Down::Ask(Ask { id, budget_ms, terms, targets, probes }) = message else {
            frame = append(frame, &Head::<(), ()>::Ping);
            continue;
        };
        let terms = (previous_terms.replace(terms) != Some(terms)).then_some(terms);
        frame = append(frame, &Head::Ask { id: *id, budget_ms: *budget_ms, terms, targets });
        let length_at = frame.len();
        frame.extend([0; 4]);
        probes.runs().for_each(|run| frame.extend_from_slice(run));
        let length = (frame.len() - length_at - 4) as u32;
        frame[length_at..][..4].copy_from_slice(&length.to_le_bytes());
    }
    frame.into()
}

pub fn decode_down(frame: &Bytes) -> Result<Vec<Down>, WireError> {
    let (mut rest, mut messages, mut previous_terms) = (body(frame)?, Vec::new(), None);
    while !rest.is_empty() {
        let head: Head<Arc<Terms>, SmallVec<[Target; 1]>>;
        (head, rest) = postcard::take_from_bytes(rest)?;
        if let Head::Errand(id, errand) = head {
            messages.push(Down::Errand(id, errand));
            continue;
        }
        let Head::Ask { id, budget_ms, terms, targets } = head else {
            messages.push(Down::Ping);
            continue;
        };
        let terms = terms.or(previous_terms).ok_or(WireError::Malformed)?;
        previous_terms = Some(terms.clone());
        let (&length, after) = rest.split_first_chunk().ok_or(WireError::Malformed)?;
        let probes;
        (probes, rest) = after
            .split_at_checked(u32::from_le_bytes(length) as usize)
            .ok_or(WireError::Malformed)?;
        let pack = Pack::parse(frame.slice_ref(probes)).map_err(|_| WireError::Malformed)?;
        let is_sane = budget_ms <= MAX_BUDGET_MS
            && (1..=MAX_K).contains(&terms.options.k)
            && targets.is_sorted_by(|a, b| a.rank < b.rank);
        if !is_sane {
            return Err(WireError::Malformed);
        }
        let probes = Probes::all(Arc::new(pack));
        messages.push(Down::Ask(Ask { id, budget_ms, terms, targets, probes }));
    }
    Ok(messages)
}

pub fn encode_up(messages: &[Up]) -> Bytes {
    messages.iter().fold(vec![VERSION], append).into()
}

/// One message at a time, since a frame of tiny ones would take far more memory decoded.
pub fn decode_up(frame: &[u8]) -> impl Iterator<Item = Result<Up, WireError>> {
    let mut rest = body(frame);
    std::iter::from_fn(move || match std::mem::replace(&mut rest, Ok(&[])) {
        Ok([]) => None,
        Ok(bytes) => Some(postcard::take_from_bytes(bytes).map_err(WireError::from).map(
            |(message, after)| {
                rest = Ok(after);
                message
            },
        )),
        Err(error) => Some(Err(error)),
    })
}

fn body(frame: &[u8]) -> Result<&[u8], WireError> {
    match frame.split_first() {
        Some((&VERSION, body)) => Ok(body),
        Some((&other, _)) => Err(WireError::Version(other)),
        None => Err(WireError::Malformed),
    }
}
