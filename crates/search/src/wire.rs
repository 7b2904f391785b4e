//! Messages as bytes. A frame is a version byte and any number of messages, end to end.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use spectra::{FragmentTolerance, PrecursorTolerance, SearchOptions};

use crate::{Ask, Down, Errand, Pack, Probes, Reminder, ShedCounts, Target, Terms, Up};

const VERSION: u8 = 5;
/// The fullest outline takes 27 MB.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// A relay fills a frame no further, which leaves room for all that [`rough_size`] overlooks.
pub(crate) const FULL_FRAME_BYTES: usize = MAX_FRAME_BYTES / 2;
/// A relay handles a frame in one go, while all its other links wait.
const MAX_FRAME_MESSAGES: usize = 1 << 17;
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

/// A [`Down`] as it is written.
#[derive(Serialize, Deserialize)]
enum Head<Terms, Targets, Errand> {
    /// Followed by `probe_bytes` of probes.
    Ask {
        id: u64,
        budget_ms: u32,
        is_first_wave: bool,
        /// Absent when they are those of the frame's previous ask.
        terms: Option<Terms>,
        targets: Targets,
        probe_bytes: usize,
    },
    Stamp(u64, bool),
    Errand(u64, Errand),
    Reminder(Reminder),
    Cancel(u64),
    Shed(ShedCounts),
}

fn append(frame: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, frame).expect("messages have known lengths")
}

/// The parts of one frame. Probes are shared with their pack, and not copied.
pub fn encode_down(messages: &[Down]) -> Vec<Bytes> {
    let (mut heads, mut parts) = (vec![VERSION], Vec::with_capacity(8 * messages.len()));
    // For each message, where its head ends in `heads` and where it goes in `parts`.
    let mut places = Vec::with_capacity(messages.len());
    let mut previous_terms = None;
    for message in messages {
        let place = parts.len();
        parts.push(Bytes::new());
        let head = match message {
            Down::Ask(Ask { id, budget_ms, is_first_wave, terms, targets, probes }) => {
                parts.extend(probes.runs());
                Head::Ask {
                    id: *id,
                    budget_ms: *budget_ms,
                    is_first_wave: *is_first_wave,
                    terms: (previous_terms.replace(terms) != Some(terms)).then_some(terms),
                    targets,
                    probe_bytes: parts[place..].iter().map(Bytes::len).sum(),
                }
            }
            Down::Stamp { micros, is_ping } => Head::Stamp(*micros, *is_ping),
            Down::Errand(id, errand) => Head::Errand(*id, errand),
            Down::Reminder(reminder) => Head::Reminder(reminder.clone()),
            Down::Cancel(id) => Head::Cancel(*id),
            Down::Shed(counts) => Head::Shed(*counts),
        };
        heads = append(heads, &head);
        places.push((heads.len(), place));
    }
    let (heads, mut start) = (Bytes::from(heads), 0);
    for (end, place) in places {
        parts[place] = heads.slice(std::mem::replace(&mut start, end)..end);
    }
    parts
}

pub fn decode_down(frame: &Bytes) -> Result<Vec<Down>, WireError> {
    let (mut rest, mut messages, mut previous_terms) = (body(frame)?, Vec::new(), None);
    while !rest.is_empty() {
        let head: Head<Arc<Terms>, SmallVec<[Target; 1]>, Errand>;
        (head, rest) = postcard::take_from_bytes(rest)?;
        messages.push(match head {
            Head::Ask { id, budget_ms, is_first_wave, terms, targets, probe_bytes } => {
                let terms = terms.or(previous_terms).ok_or(WireError::Malformed)?;
                previous_terms = Some(terms.clone());
                let probes = rest.split_off(..probe_bytes).ok_or(WireError::Malformed)?;
                let pack =
                    Pack::parse(frame.slice_ref(probes)).map_err(|_| WireError::Malformed)?;
                let is_sane = budget_ms <= MAX_BUDGET_MS
                    && are_sane(&terms.options)
                    && targets.is_sorted_by(|a, b| a.rank < b.rank);
                if !is_sane {
                    return Err(WireError::Malformed);
                }
                let probes = Probes::all(Arc::new(pack));
                Down::Ask(Ask { id, budget_ms, is_first_wave, terms, targets, probes })
            }
            Head::Stamp(micros, is_ping) => Down::Stamp { micros, is_ping },
            Head::Errand(id, errand) => Down::Errand(id, errand),
            Head::Reminder(reminder) => Down::Reminder(reminder),
            Head::Cancel(id) => Down::Cancel(id),
            Head::Shed(counts) => Down::Shed(counts),
        });
    }
    Ok(messages)
}

/// A negative tolerance would turn a window inside out.
fn are_sane(options: &SearchOptions) -> bool {
    let (PrecursorTolerance::Ppm(precursor) | PrecursorTolerance::Da(precursor)) =
        options.precursor;
    let (FragmentTolerance::Ppm(fragment) | FragmentTolerance::Da(fragment)) = options.fragment;
    (1..=MAX_K).contains(&options.k)
        && [precursor, fragment].iter().all(|tolerance| (0.0..=f64::MAX).contains(tolerance))
        && options.isotope_errors.len() <= usize::from(u8::MAX)
}

fn rough_size(message: &Up) -> usize {
    match message {
        Up::Reply(reply) => 32 + 4 * reply.outcomes.len() + reply.hits.byte_count(),
        _ => 16,
    }
}

/// Cuts messages, in order, into runs that each fit a frame.
pub fn into_frames(mut messages: Vec<Up>) -> impl Iterator<Item = Vec<Up>> {
    std::iter::from_fn(move || {
        let mut bytes = rough_size(messages.first()?);
        let followers = messages[1..].iter().take_while(|message| {
            bytes += rough_size(message);
            bytes <= FULL_FRAME_BYTES
        });
        let rest = messages.split_off(1 + followers.count());
        Some(std::mem::replace(&mut messages, rest))
    })
}

pub fn encode_up(messages: &[Up]) -> Bytes {
    let mut frame = Vec::with_capacity(1 + messages.iter().map(rough_size).sum::<usize>());
    frame.push(VERSION);
    messages.iter().fold(frame, append).into()
}

/// One message at a time, since a frame of tiny ones would take far more memory decoded. An
/// outline, which is a few bytes to send and much work to take in, can only be a frame's first.
pub fn decode_up(frame: &[u8]) -> impl Iterator<Item = Result<Up, WireError>> {
    let mut rest = body(frame);
    let messages = std::iter::from_fn(move || match std::mem::replace(&mut rest, Ok(&[])) {
        Ok([]) => None,
        Ok(bytes) => Some(postcard::take_from_bytes(bytes).map_err(WireError::from).map(
            |(message, after)| {
                rest = Ok(after);
                message
            },
        )),
        Err(error) => Some(Err(error)),
    });
    messages.enumerate().map(|(place, message)| match (place, message) {
        (MAX_FRAME_MESSAGES.., _) | (1.., Ok(Up::Outline { .. })) => Err(WireError::Malformed),
        (_, message) => message,
    })
}

fn body(frame: &[u8]) -> Result<&[u8], WireError> {
    match frame.split_first() {
        Some((&VERSION, body)) => Ok(body),
        Some((&other, _)) => Err(WireError::Version(other)),
        None => Err(WireError::Malformed),
    }
}
