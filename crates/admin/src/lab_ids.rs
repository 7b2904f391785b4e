//! Which id a new lab gets.

use std::collections::BTreeSet;

use directory::Roster;
use spectra::LabId;

/// `up` and earlier releases count their labs from 0.
const FIRST_DRAWN_ID: u32 = 1 << 16;

/// The ids that a new lab may get, in order. They depend on its name alone, since the next free number
/// may belong to a lab that both the directory and the folder have forgotten.
fn ids_for(lab: &str) -> impl Iterator<Item = LabId> {
    let mut stream = blake3::Hasher::new().update(lab.as_bytes()).finalize_xof();
    let numbers = std::iter::repeat_with(move || {
        let mut bytes = [0; 4];
        stream.fill(&mut bytes);
        u32::from_le_bytes(bytes)
    });
    numbers.filter(|&number| number >= FIRST_DRAWN_ID).map(LabId)
}

/// The id of a lab that the `roster` lacks. A directory from a backup may not know all labs that were
/// `certified`, and two labs must never share an id.
pub(crate) fn id_for(lab: &str, roster: &Roster, certified: &[(LabId, String)]) -> LabId {
    let ids = roster.labs.iter().map(|lab| lab.id).chain(certified.iter().map(|(id, _)| *id));
    let taken: BTreeSet<_> = ids.collect();
    let earlier_id = certified.iter().find(|(_, name)| name == lab).map(|(id, _)| *id);
    earlier_id.or_else(|| ids_for(lab).find(|id| !taken.contains(id))).expect("the ids never end")
}
