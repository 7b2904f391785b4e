//! Messages as bytes. A frame upward is a byte for its kind and any number of messages, end to end.

use bytes::Bytes;
use spectra::bits::BitWriter;

use super::compact_reply;
use super::count::form_bytes;
pub use super::down_frames::{DownDecoder, DownEncoder};
pub use super::framing::WireError;
use super::framing::{MAX_LAB_FIELD_BYTES, MESSAGES, append, body};
use super::metered::Metered;
use crate::{Down, Outcome, Reason, Reply, Up};

/// The fullest outline takes 27 MB.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// A relay fills a frame no further, which leaves room for all that [`rough_size`] overlooks.
pub(crate) const FULL_FRAME_BYTES: usize = MAX_FRAME_BYTES / 2;
/// A relay handles a frame in one go, while all its other links wait.
const MAX_FRAME_MESSAGES: usize = 1 << 17;
/// How an [`Up::Outline`] begins.
const OUTLINE_TAG: u8 = 4;
/// How a lab's usual reply begins, of which only the id, the lab and the hits follow.
const COVERED_TAG: u8 = 127;

/// The parts of a frame that rests on no other, as the first on a link does.
pub fn encode_down(messages: &[Down]) -> Vec<Bytes> {
    DownEncoder::default().encode(messages)
}

/// Reads such a frame.
pub fn decode_down(frame: &Bytes) -> Result<Vec<Down>, WireError> {
    DownDecoder::default().decode(frame)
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

/// As a lab writes them.
pub fn encode_up(messages: &[Up]) -> Bytes {
    messages.iter().fold(new_frame(messages), append_up).into()
}

/// For a link of this `version`.
pub fn encode_from_aggregator(messages: &[Up], version: u16) -> Bytes {
    let mut bits = BitWriter::default();
    let append = |frame, message: &Up| match message {
        Up::Reply(reply) if version >= compact_reply::FROM_VERSION => {
            compact_reply::append_to(frame, reply, &mut bits)
        }
        _ => append_up(frame, message),
    };
    messages.iter().fold(new_frame(messages), append).into()
}

fn new_frame(messages: &[Up]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(1 + messages.iter().map(rough_size).sum::<usize>());
    frame.push(MESSAGES);
    frame
}

fn has_words(reply: &Reply) -> bool {
    let mut outcomes = reply.outcomes.iter();
    outcomes.any(|(_, it)| matches!(it, Outcome::Covered | Outcome::Missing(Reason::Ahead)))
}

/// The one lab that `reply` covers, if it says no more than that and the hits.
fn sole_lab(reply: &Reply) -> Option<u16> {
    let Reply { id: _, hits: _, outcomes, counts, ceilings, named, unvouched } = reply;
    let [(lab, Outcome::Covered)] = outcomes[..] else { return None };
    (counts.len() + ceilings.len() + named.len() + unvouched.len() == 0).then_some(lab)
}

fn append_up(frame: Vec<u8>, message: &Up) -> Vec<u8> {
    if let Up::Reply(reply) = message
        && let Some(lab) = sole_lab(reply)
    {
        return append(frame, &(COVERED_TAG, reply.id, lab, &reply.hits));
    }
    let mut frame = append(frame, message);
    if let Up::Reply(reply) = message
        && has_words(reply)
    {
        frame = append(frame, &(&reply.named, &reply.unvouched));
    }
    frame
}

fn take_up(input: &mut Metered) -> postcard::Result<Up> {
    if let [COVERED_TAG, ..] = input.rest {
        let (_, id, lab, hits): (u8, _, _, _) = input.take()?;
        let outcomes = [(lab, Outcome::Covered)].into();
        return Ok(Up::Reply(Reply { id, outcomes, hits, ..Reply::default() }));
    }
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
    decode_within(frame, usize::MAX, Some(MAX_FRAME_BYTES))
}

/// All of a frame that has come over a link of this `version`.
pub fn decode_from_aggregator(frame: &[u8], version: u16) -> Result<Vec<Up>, WireError> {
    let read = |message| match message {
        Up::Backlog(backlog) => Up::Backlog(backlog.read_at(version)),
        other => other,
    };
    decode_up(frame).map(|message| message.map(read)).collect()
}

/// Like [`decode_up`], but gives up before a lab's lists have taken much memory.
pub fn decode_from_lab(frame: &[u8]) -> impl Iterator<Item = Result<Up, WireError>> {
    decode_within(frame, MAX_LAB_FIELD_BYTES, None)
}

/// Without `room` to unpack them, compact replies are malformed.
fn decode_within(
    frame: &[u8],
    field_bytes: usize,
    mut room: Option<usize>,
) -> impl Iterator<Item = Result<Up, WireError>> {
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
            (_, [compact_reply::TAG, ..]) if let Some(room) = &mut room => {
                compact_reply::take(&mut input, room).map(Up::Reply)
            }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Backlog;
    use crate::tuning::ms;

    #[test]
    fn an_older_aggregators_busy_share_is_no_lag() {
        let frame = encode_up(&[Up::Backlog(Backlog::default().with_line_lag(ms(700)))]);
        let lag_at = |version| match decode_from_aggregator(&frame, version).unwrap()[..] {
            [Up::Backlog(backlog)] => backlog.line_lag(),
            _ => panic!("the frame has one backlog"),
        };
        assert_eq!((lag_at(16), lag_at(17)), (ms(0), ms(700)));
    }
}
