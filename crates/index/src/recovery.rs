//! From the files that a crash or a bad disk left to layers that hold each deposit once, and whole.
//!
//! There is no list of the live files. A layer's header names its inputs, and a merge removes an
//! input's segment only after it has written what replaces it. So the newest layer that is whole,
//! alone or together with its inputs, is right, and whatever else claims its deposits is left over.

use std::collections::{BTreeMap, HashSet};
use std::iter::once;

use crate::alarm::Alarm;
use crate::folder::{Folder, Name};
use crate::layer::{Header, HeldDeposit, Layer};
use crate::segment::Segment;
use crate::stored::ALL_PLACES;
use crate::{Error, Result};

/// A disk is quickest with several reads under way, and checksums need not wait for it.
const READERS: usize = 4;
/// So many are not worth a second thread.
const FEW_FILES: usize = 16;

/// Removes every file that the layers do not use.
pub(crate) fn recover(
    folder: &Folder,
    files: &BTreeMap<u64, Vec<Name>>,
    alarm: &Alarm,
) -> Vec<Layer> {
    let mut unread = files.clone();
    let (mut layers, mut held) = (Vec::new(), HashSet::new());
    while let Some((id, names)) = unread.pop_last() {
        let Some(layer) = read_layer(folder, id, &names, alarm, &held) else { continue };
        let inputs = if layer.is_whole() {
            Some(Vec::new())
        } else {
            unfinished_inputs(&layer, |id| read_layer(folder, id, unread.get(&id)?, alarm, &held))
        };
        let Some(inputs) = inputs else {
            tracing::warn!(layer = id, "dropping a layer that lacks segments");
            continue;
        };
        layer.header.inputs.iter().for_each(|input| drop(unread.remove(input)));
        for layer in once(layer).chain(inputs) {
            held.extend(layer.header.deposits.iter().map(|deposit| deposit.number));
            layers.push(layer);
        }
    }
    let used: HashSet<Name> = layers.iter().flat_map(Layer::files).collect();
    files
        .values()
        .flatten()
        .filter(|name| !used.contains(name))
        .for_each(|&name| folder.remove(name));
    layers
}

/// The inputs of a merge that can go on, each answering from where `output` ends.
fn unfinished_inputs(output: &Layer, read: impl Fn(u64) -> Option<Layer>) -> Option<Vec<Layer>> {
    let written = Some(output.places()).filter(|places| places.start == ALL_PLACES.start)?;
    let mut inputs = Vec::<Layer>::new();
    let mut deposits = BTreeMap::new();
    for &id in &output.header.inputs {
        let mut input = read(id)?;
        let is_new = |deposit: &HeldDeposit| deposits.insert(deposit.number, *deposit).is_none();
        let places = input.places();
        if places.start > written.end
            || places.end < ALL_PLACES.end
            || !input.header.deposits.iter().all(is_new)
        {
            return None;
        }
        input.advance(written.end);
        inputs.push(input);
    }
    let is_held = |deposit: &HeldDeposit| deposits.get(&deposit.number) == Some(deposit);
    output.header.deposits.iter().all(is_held).then_some(inputs)
}

/// `None` if its header is damaged, or names a deposit that a newer layer has.
fn read_layer(
    folder: &Folder,
    id: u64,
    names: &[Name],
    alarm: &Alarm,
    held: &HashSet<u32>,
) -> Option<Layer> {
    // Segments without a header were staged, and never installed.
    let segments = names.strip_prefix(&[Name::Layer(id)])?;
    let header = logged(
        Name::Layer(id),
        folder.read(Name::Layer(id)).and_then(|file| Header::decode(&file)),
    )?;
    if header.id != id || header.deposits.iter().any(|deposit| held.contains(&deposit.number)) {
        return None;
    }
    let read = |&name: &Name| {
        let segment = folder.read(name).and_then(|memory| {
            let mut segment = Segment::parse(memory, header.stamp, alarm)?;
            segment.leave_on_disk(|| folder.open_file(name)).map(|()| segment)
        });
        logged(
            name,
            segment.and_then(|segment| match name == segment.file(id) {
                true => Ok(segment),
                false => Err(Error::Damaged("it has another segment's name")),
            }),
        )
    };
    let segments = std::thread::scope(|scope| {
        let read_all = move |names: &[Name]| Vec::from_iter(names.iter().filter_map(read));
        let mut shares = segments.chunks(segments.len().div_ceil(READERS).max(FEW_FILES));
        let own = shares.next().unwrap_or_default();
        let others = Vec::from_iter(shares.map(|share| scope.spawn(move || read_all(share))));
        let others = others.into_iter().flat_map(|other| other.join().expect("it does not panic"));
        unbroken_run(read_all(own).into_iter().chain(others))
    });
    Some(Layer::new(header, segments))
}

/// The last unbroken run of segments if it reaches the end, as an input's must, and otherwise the
/// first, as an output's must.
fn unbroken_run(segments: impl Iterator<Item = Segment>) -> Vec<Segment> {
    let mut segments: Vec<Segment> = segments.collect();
    let is_gap = |[before, after]: &[Segment; 2]| before.places().end != after.places().start;
    let mut gaps = segments
        .array_windows()
        .enumerate()
        .filter(|(_, pair)| is_gap(pair))
        .map(|(nth, _)| nth + 1);
    if segments.last().is_some_and(|last| last.places().end == ALL_PLACES.end) {
        let first = gaps.next_back().unwrap_or(0);
        segments.drain(..first);
    } else if let Some(end) = gaps.next() {
        segments.truncate(end);
    }
    segments
}

fn logged<T>(name: Name, outcome: Result<T>) -> Option<T> {
    outcome.inspect_err(|error| tracing::warn!(?name, %error, "dropping a file of the index")).ok()
}
