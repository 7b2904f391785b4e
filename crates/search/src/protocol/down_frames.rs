//! The frames from a parent to a child. A request spells out only what the child cannot know: its
//! [pins](super::known_pins) if they have changed, and how it differs from the request before it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spectra::{FragmentTolerance, LabId, PrecursorTolerance, SearchOptions};

use super::bars;
use super::framing::{MESSAGES, WireError, append, body};
use super::known_pins::{PinsHeard, PinsSent, WirePins};
use crate::{
    BatchParams, CatchUpHint, Down, PackedBatch, PeaksFetch, Priority, QuerySubset, Request,
    ShedCounts, Up, Work,
};

/// For a guess at the length of a frame's heads, or at their number.
const USUAL_HEAD_BYTES: usize = 40;
/// A named pin takes one bit, so the length of a frame does not bound the memory for them.
const MAX_FRAME_TARGETS: usize = 1 << 22;
const MAX_BUDGET_MS: u32 = 120_000;
const MAX_K: u16 = 1000;

/// A [`Down`] as it is written. A frame has its kind, the length of all heads in four bytes, the
/// heads, and then the query entries of all its requests.
#[derive(Serialize, Deserialize)]
enum Head<'a, BatchParams, PeaksFetch> {
    Request {
        id: u64,
        budget_ms: u32,
        is_first_wave: bool,
        #[serde(borrow)]
        params: WireParams<'a, BatchParams>,
        pins: WirePins,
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

#[derive(Serialize, Deserialize)]
enum WireParams<'a, BatchParams> {
    Whole(BatchParams),
    /// All else is as in the frame's previous request.
    Alike {
        researcher: &'a str,
        #[serde(with = "postcard::fixint::le")]
        batch: u64,
        spectra: u16,
        priority: Priority,
    },
}

/// The parent's end of one link, by default of the newest version.
#[derive(Default)]
pub struct DownEncoder {
    pins: PinsSent,
    drops_bars: bool,
}

/// The child's end of one link. It must be given every frame once, in any order.
#[derive(Default)]
pub struct DownDecoder(PinsHeard);

impl DownEncoder {
    pub fn of_version(version: u16) -> DownEncoder {
        DownEncoder { pins: PinsSent::default(), drops_bars: version < bars::SINCE_VERSION }
    }

    /// The parts of one frame. Query entries are shared with their packed batch, and not copied.
    pub fn encode(&mut self, messages: &[Down]) -> Vec<Bytes> {
        let mut heads = Vec::with_capacity(2 * USUAL_HEAD_BYTES * messages.len());
        heads.extend([MESSAGES, 0, 0, 0, 0]);
        let mut parts = Vec::with_capacity(3 * messages.len());
        parts.push(Bytes::new());
        let (mut previous, mut ping) = (None, None);
        for message in messages {
            let head = match message {
                Down::Request(request @ Request { params, .. }) => {
                    let first = parts.len();
                    match self.drops_bars.then(|| request.entries.without_bars()).flatten() {
                        Some(entries) => parts.push(entries),
                        None => parts.extend(request.entries.runs()),
                    }
                    let BatchParams { ref researcher, batch, spectra, priority, .. } = **params;
                    Head::Request {
                        id: request.id,
                        budget_ms: request.budget_ms,
                        is_first_wave: request.is_first_wave,
                        params: match previous
                            .replace(params)
                            .is_some_and(|it| are_alike(it, params))
                        {
                            true => WireParams::Alike { researcher, batch, spectra, priority },
                            false => WireParams::Whole(params),
                        },
                        pins: self.pins.write(&request.targets, ping),
                        entry_bytes: parts[first..].iter().map(Bytes::len).sum(),
                    }
                }
                Down::Timestamp { micros, is_ping } => {
                    ping = is_ping.then_some(*micros);
                    Head::Timestamp(*micros, *is_ping)
                }
                Down::PeaksFetch(id, fetch) => Head::PeaksFetch(*id, fetch),
                Down::CatchUpHint(catch_up_hint) => Head::CatchUpHint(catch_up_hint.clone()),
                Down::Cancel(id) => Head::Cancel(*id),
                Down::Shed(counts) => Head::Shed(*counts),
                Down::ClockSlipped => Head::ClockSlipped,
                Down::PingLabs { labs, at_once } => Head::PingLabs(labs.clone(), *at_once),
                Down::CheckLab(lab) => Head::CheckLab(*lab),
            };
            heads = append(heads, &head);
        }
        let length = heads.len() as u32 - 5;
        heads[1..5].copy_from_slice(&length.to_le_bytes());
        parts[0] = heads.into();
        parts
    }

    /// Takes in what the child has said, whose pongs show which frames it has read.
    pub fn hear(&mut self, messages: &[Up]) {
        for message in messages {
            if let Up::Pong(timestamp) = message {
                self.pins.handle_pong(*timestamp);
            }
        }
    }
}

impl DownDecoder {
    pub fn decode(&mut self, frame: &Bytes) -> Result<Vec<Down>, WireError> {
        let (length, rest) = body(frame)?.split_first_chunk().ok_or(WireError::Malformed)?;
        let (mut heads, mut all_entries) = (rest
            .split_at_checked(u32::from_le_bytes(*length) as usize))
        .ok_or(WireError::Malformed)?;
        let mut messages = Vec::with_capacity((2 + heads.len() / USUAL_HEAD_BYTES).min(512));
        let (mut whole, mut target_count) = (None, 0);
        while !heads.is_empty() {
            let head: Head<Arc<BatchParams>, PeaksFetch>;
            (head, heads) = postcard::take_from_bytes(heads)?;
            messages.push(match head {
                Head::Request { id, budget_ms, is_first_wave, params, pins, entry_bytes } => {
                    let params = params.read(&mut whole).ok_or(WireError::Malformed)?;
                    let targets = self.0.read(&pins).ok_or(WireError::Malformed)?;
                    let entries =
                        all_entries.split_off(..entry_bytes).ok_or(WireError::Malformed)?;
                    let packed = PackedBatch::parse(frame.slice_ref(entries))
                        .map_err(|_| WireError::Malformed)?;
                    target_count += targets.len();
                    if budget_ms > MAX_BUDGET_MS
                        || params.work == Work::LeaseRefresh && !packed.is_empty()
                        || target_count > MAX_FRAME_TARGETS
                    {
                        return Err(WireError::Malformed);
                    }
                    let (entries, word) = (QuerySubset::received(packed), Default::default());
                    Down::Request(Request {
                        id,
                        budget_ms,
                        is_first_wave,
                        params,
                        targets,
                        entries,
                        word,
                    })
                }
                Head::Timestamp(micros, is_ping) => Down::Timestamp { micros, is_ping },
                Head::PeaksFetch(id, fetch) => Down::PeaksFetch(id, fetch),
                Head::CatchUpHint(catch_up_hint) => Down::CatchUpHint(catch_up_hint),
                Head::Cancel(id) => Down::Cancel(id),
                Head::Shed(counts) => Down::Shed(counts),
                Head::ClockSlipped => Down::ClockSlipped,
                Head::CheckLab(lab) => Down::CheckLab(lab),
                Head::PingLabs(labs, at_once) => Down::PingLabs { labs, at_once },
            });
        }
        Ok(messages)
    }
}

impl WireParams<'_, Arc<BatchParams>> {
    /// `whole` holds the latest that the frame has spelt out.
    fn read(self, whole: &mut Option<Arc<BatchParams>>) -> Option<Arc<BatchParams>> {
        match self {
            WireParams::Whole(params) => {
                let sequences = params.work.sequences();
                let is_sane = are_sane(&params.options)
                    && sequences.len() <= crate::MAX_SEQUENCES
                    && sequences.is_sorted();
                is_sane.then(|| whole.insert(params).clone())
            }
            WireParams::Alike { researcher, batch, spectra, priority } => {
                let researcher = researcher.into();
                let rest = whole.as_deref().filter(|it| is_cheap_to_copy(it))?.clone();
                Some(Arc::new(BatchParams { researcher, batch, spectra, priority, ..rest }))
            }
        }
    }
}

/// Otherwise a few bytes could stand for any amount of memory.
fn is_cheap_to_copy(params: &BatchParams) -> bool {
    params.groups.is_empty() && params.work == Work::Search
}

/// Whether `next` can be written as [`WireParams::Alike`].
fn are_alike(previous: &BatchParams, next: &BatchParams) -> bool {
    // Every field is named, so that a new one cannot be overlooked.
    let BatchParams {
        researcher: _,
        batch: _,
        spectra: _,
        priority: _,
        groups: _,
        work: _,
        options,
        era,
        as_of,
        names_labs,
        is_tentative,
        require_lease,
        is_repeat,
        context,
    } = previous;
    is_cheap_to_copy(previous)
        && is_cheap_to_copy(next)
        && (options, era, context) == (&next.options, &next.era, &next.context)
        && [*as_of, *names_labs, *is_tentative, *require_lease, *is_repeat]
            == [next.as_of, next.names_labs, next.is_tentative, next.require_lease, next.is_repeat]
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
