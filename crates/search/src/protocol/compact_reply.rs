//! An aggregator's reply, from version 17 on. Its outcomes and [hits](super::hits) are a stream of bits.
//!
//! Such replies were most of the bytes between machines. A lab's own have few hits, most of which
//! its leaf drops, so unpacking them would cost more than it saves.

use postcard::{Error, Result};
use spectra::bits::{BitReader, BitWriter, bit_length};

use super::framing::append;
use super::metered::Metered;
use crate::{Hits, Outcome, Reply};

pub(super) const TAG: u8 = 126;
pub(super) const FROM_VERSION: u16 = 17;

pub(super) fn append_to(frame: Vec<u8>, reply: &Reply, bits: &mut BitWriter) -> Vec<u8> {
    let Reply { id, outcomes, hits, counts, ceilings, named, unvouched } = reply;
    let labs = Vec::from_iter(outcomes.iter().map(|(lab, _)| *lab));
    let steps = labs.iter().scan(0, |previous, &lab| {
        Some(u64::from(lab.wrapping_sub(std::mem::replace(previous, lab))))
    });
    let steps = Vec::from_iter(steps);
    let usual_step = bit_length(steps.iter().sum::<u64>() / steps.len().max(1) as u64);
    bits.put_scaled(&[labs.len() as u64, usual_step.into()], 3);
    bits.put_scaled(&steps, usual_step);
    hits.write_bits(&labs, bits);
    // Those that are not covered, by their places.
    let others = outcomes.iter().enumerate().filter(|(_, (_, it))| *it != Outcome::Covered);
    let others = Vec::from_iter(others.map(|(place, (_, outcome))| (place, outcome)));
    let (lists, length) = ((others, counts, ceilings, named, unvouched), bits.byte_count());
    let mut frame = append(frame, &(TAG, id, lists, length));
    bits.drain_into(&mut frame);
    frame
}

/// Takes what it unpacks off the frame's `room`, which is in bytes.
pub(super) fn take(input: &mut Metered, room: &mut usize) -> Result<Reply> {
    let (_, id, (others, counts, ceilings, named, unvouched), length): (u8, _, _, usize) =
        input.take()?;
    let bits = input.rest.split_off(..length).ok_or(Error::DeserializeUnexpectedEnd)?;
    let unpacked = unpack(&mut BitReader::new(bits), others, room);
    let reply = unpacked.ok_or(Error::DeserializeBadEncoding)?;
    Ok(Reply { id, counts, ceilings, named, unvouched, ..reply })
}

fn unpack(bits: &mut BitReader, others: Vec<(usize, Outcome)>, room: &mut usize) -> Option<Reply> {
    let count = bits.take_scaled(3).filter(|&count| count <= bits.remaining() as u64)? as usize;
    let usual_step = bits.take_scaled(3).filter(|&it| it <= u16::BITS.into())? as u32;
    *room = room.checked_sub(count * size_of::<(u16, Outcome)>())?;
    let (mut labs, mut lab) = (Vec::with_capacity(count), 0u16);
    for _ in 0..count {
        lab = lab.wrapping_add(bits.take_scaled(usual_step)? as u16);
        labs.push(lab);
    }
    let hits = Hits::read_bits(&labs, bits, *room)?;
    *room -= hits.byte_count();
    let outcomes = labs.iter().map(|&lab| (lab, Outcome::Covered)).collect();
    let mut reply = Reply { outcomes, hits, ..Reply::default() };
    for (place, outcome) in others {
        reply.outcomes.get_mut(place)?.1 = outcome;
    }
    Some(reply)
}
