//! Messages as bytes. A frame is a version byte and any number of messages, end to end.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use spectra::{FragmentTolerance, LabId, PrecursorTolerance, SearchOptions};

use super::count::form_bytes;
use super::metered::Metered;
use crate::{
    BatchParams, CatchUpHint, Down, Outcome, PackedBatch, PeaksFetch, QuerySubset, Reason, Reply,
    Request, ShedCounts, Target, Up, Work,
};

const VERSION: u8 = 24;
/// The fullest outline takes 27 MB.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// A relay fills a frame no further, which leaves room for all that [`rough_size`] overlooks.
pub(crate) const FULL_FRAME_BYTES: usize = MAX_FRAME_BYTES / 2;
/// A relay handles a frame in one go, while all its other links wait.
const MAX_FRAME_MESSAGES: usize = 1 << 17;
/// In a lab's frame, beside its hits and its outline. An honest message takes about 12 of them.
const MAX_LAB_FIELD_BYTES: usize = 2 << 20;
/// How an [`Up::Outline`] begins.
const OUTLINE_TAG: u8 = 4;
/// For a guess at how many messages a frame has.
const SMALL_REQUEST_BYTES: usize = 512;
const MAX_BUDGET_MS: u32 = 120_000;
const MAX_K: u16 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the peer speaks search protocol {0} and this node {VERSION}; upgrade the older one")]
    Version(u8),
    #[error("the peer sent a malformed frame")]
    Malformed,
    #[error("a lab's frame may hold {MAX_LAB_FIELD_BYTES} bytes beside its hits and its outline")]
    LongLists,
}

impl From<postcard::Error> for WireError {
    fn from(_: postcard::Error) -> Self {
        WireError::Malformed
    }
}

/// A [`Down`] as it is written.
#[derive(Serialize, Deserialize)]
enum WireDown<BatchParams, Targets, PeaksFetch> {
    /// Followed by `entry_bytes` of query entries.
    Request {
        id: u64,
        budget_ms: u32,
        is_first_wave: bool,
        /// Absent when they are those of the frame's previous request.
        params: Option<BatchParams>,
        targets: Targets,
        entry_bytes: usize,
    },
    Timestamp(u64, bool),
    PeaksFetch(u64, PeaksFetch),
    CatchUpHint(CatchUpHint),
    Cancel(u64),
    Shed(ShedCounts),
    ClockSlipped,
    PingLabs(Vec<LabId>, bool),
    CheckLab(LabId),
}

fn append(frame: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, frame).expect("messages have known lengths")
}

/// The parts of one frame. Query entries are shared with their packed batch, and not copied.
pub fn encode_down(messages: &[Down]) -> Vec<Bytes> {
    let mut heads = Vec::with_capacity(1 + messages.iter().map(rough_head_size).sum::<usize>());
    heads.push(VERSION);
    let mut parts = Vec::with_capacity(4 * messages.len());
    // For each message, where its head ends in `heads` and where it goes in `parts`.
    let mut places = Vec::with_capacity(messages.len());
    let mut previous_params = None;
    for message in messages {
        let place = parts.len();
        parts.push(Bytes::new());
        let head = match message {
            Down::Request(Request {
                id,
                budget_ms,
                is_first_wave,
                params,
                targets,
                entries,
                ..
            }) => {
                parts.extend(entries.runs());
                WireDown::Request {
                    id: *id,
                    budget_ms: *budget_ms,
                    is_first_wave: *is_first_wave,
                    params: (previous_params.replace(params) != Some(params)).then_some(params),
                    targets,
                    entry_bytes: parts[place..].iter().map(Bytes::len).sum(),
                }
            }
            Down::Timestamp { micros, is_ping } => WireDown::Timestamp(*micros, *is_ping),
            Down::PeaksFetch(id, fetch) => WireDown::PeaksFetch(*id, fetch),
            Down::CatchUpHint(catch_up_hint) => WireDown::CatchUpHint(catch_up_hint.clone()),
            Down::Cancel(id) => WireDown::Cancel(*id),
            Down::Shed(counts) => WireDown::Shed(*counts),
            Down::ClockSlipped => WireDown::ClockSlipped,
            Down::PingLabs { labs, at_once } => WireDown::PingLabs(labs.clone(), *at_once),
            Down::CheckLab(lab) => WireDown::CheckLab(*lab),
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
    let (mut rest, mut previous_params) = (body(frame)?, None);
    let mut messages = Vec::with_capacity((1 + frame.len() / SMALL_REQUEST_BYTES).min(64));
    while !rest.is_empty() {
        let head: WireDown<Arc<BatchParams>, SmallVec<[Target; 1]>, PeaksFetch>;
        (head, rest) = postcard::take_from_bytes(rest)?;
        messages.push(match head {
            WireDown::Request { id, budget_ms, is_first_wave, params, targets, entry_bytes } => {
                let params = params.or(previous_params).ok_or(WireError::Malformed)?;
                previous_params = Some(params.clone());
                let entries = rest.split_off(..entry_bytes).ok_or(WireError::Malformed)?;
                let packed = PackedBatch::parse(frame.slice_ref(entries))
                    .map_err(|_| WireError::Malformed)?;
                let is_sane = budget_ms <= MAX_BUDGET_MS
                    && are_sane(&params.options)
                    && (params.work != Work::LeaseRefresh || packed.is_empty())
                    && params.work.sequences().len() <= crate::MAX_SEQUENCES
                    && params.work.sequences().is_sorted()
                    && targets.is_sorted_by(|a, b| a.ordinal < b.ordinal);
                if !is_sane {
                    return Err(WireError::Malformed);
                }
                let entries = QuerySubset::all(Arc::new(packed));
                Down::Request(Request {
                    id,
                    budget_ms,
                    is_first_wave,
                    params,
                    targets,
                    entries,
                    word: Default::default(),
                })
            }
            WireDown::Timestamp(micros, is_ping) => Down::Timestamp { micros, is_ping },
            WireDown::PeaksFetch(id, fetch) => Down::PeaksFetch(id, fetch),
            WireDown::CatchUpHint(catch_up_hint) => Down::CatchUpHint(catch_up_hint),
            WireDown::Cancel(id) => Down::Cancel(id),
            WireDown::Shed(counts) => Down::Shed(counts),
            WireDown::ClockSlipped => Down::ClockSlipped,
            WireDown::CheckLab(lab) => Down::CheckLab(lab),
            WireDown::PingLabs(labs, at_once) => Down::PingLabs { labs, at_once },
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

fn rough_head_size(message: &Down) -> usize {
    match message {
        Down::Request(request) => 80 + 26 * request.targets.len(),
        _ => 16,
    }
}

fn rough_size(message: &Up) -> usize {
    match message {
        Up::Reply(reply) => {
            let retired: usize = reply.named.iter().map(|(_, named)| named.retired.len()).sum();
            let pairs = reply.counts.len() + 3 * reply.named.len();
            let numbers = reply.outcomes.len() + reply.unvouched.len() + 2 * pairs + retired;
            32 + 4 * numbers + reply.hits.byte_count() + form_bytes(&reply.counts)
        }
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
    messages.iter().fold(frame, append_up).into()
}

fn has_words(reply: &Reply) -> bool {
    let mut outcomes = reply.outcomes.iter();
    outcomes.any(|(_, it)| matches!(it, Outcome::Covered | Outcome::Missing(Reason::Ahead)))
}

fn append_up(frame: Vec<u8>, message: &Up) -> Vec<u8> {
    let mut frame = append(frame, message);
    if let Up::Reply(reply) = message
        && has_words(reply)
    {
        frame = append(frame, &(&reply.named, &reply.unvouched));
    }
    frame
}

fn take_up(input: &mut Metered) -> postcard::Result<Up> {
    let mut message = input.take()?;
    if let Up::Reply(reply) = &mut message
        && has_words(reply)
    {
        (reply.named, reply.unvouched) = input.take()?;
    }
    Ok(message)
}

/// One message at a time, since a frame of tiny ones would take far more memory decoded. An
/// outline, which is a few bytes to send and much work to take in, can only be a frame's first.
pub fn decode_up(frame: &[u8]) -> impl Iterator<Item = Result<Up, WireError>> {
    decode_within(frame, usize::MAX)
}

/// Like [`decode_up`], but gives up before a lab's lists have taken much memory.
pub fn decode_from_lab(frame: &[u8]) -> impl Iterator<Item = Result<Up, WireError>> {
    decode_within(frame, MAX_LAB_FIELD_BYTES)
}

fn decode_within(frame: &[u8], field_bytes: usize) -> impl Iterator<Item = Result<Up, WireError>> {
    let mut unread = Some(body(frame).map(|rest| Metered { rest, field_bytes_left: field_bytes }));
    (0..).map_while(move |place| {
        let mut input = match unread.take()? {
            Ok(Metered { rest: [], .. }) => return None,
            Ok(input) if place < MAX_FRAME_MESSAGES => input,
            Ok(_) => return Some(Err(WireError::Malformed)),
            Err(error) => return Some(Err(error)),
        };
        let message = match (place, input.rest) {
            // It takes about as much in memory as in the frame.
            (0, [OUTLINE_TAG, ..]) => input.take_unmetered(),
            _ => take_up(&mut input),
        };
        let is_spent = input.field_bytes_left == 0;
        let message =
            message.map_err(|error| if is_spent { WireError::LongLists } else { error.into() });
        unread = message.is_ok().then_some(Ok(input));
        Some(match (place, message) {
            (1.., Ok(Up::Outline { .. })) => Err(WireError::Malformed),
            (_, message) => message,
        })
    })
}

fn body(frame: &[u8]) -> Result<&[u8], WireError> {
    match frame.split_first() {
        Some((&VERSION, body)) => Ok(body),
        Some((&other, _)) => Err(WireError::Version(other)),
        None => Err(WireError::Malformed),
    }
}
