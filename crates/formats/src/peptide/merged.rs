//! A pair of modifications that Unimod also knows as one.
//!
//! A first cysteine that is carbamidomethylated and has lost ammonia is searched as the pair, but a
//! format that gives the residue's whole mass can only name the one.

const PAIR: &str = "[Ammonia-loss]-C[Carbamidomethyl]";
const MERGED: &str = "[Pyro-carbamidomethyl]-C";

pub(super) fn merge(proforma: String) -> String {
    replace_front(&proforma, PAIR, MERGED).unwrap_or(proforma)
}

/// The other name that a canonical peptide may have in a deposit that the original rules read.
///
/// ```
/// let former = spectramesh_formats::former_name("[Pyro-carbamidomethyl]-CAK");
/// assert_eq!(former.as_deref(), Some("[Ammonia-loss]-C[Carbamidomethyl]AK"));
/// ```
pub fn former_name(proforma: &str) -> Option<String> {
    replace_front(proforma, MERGED, PAIR)
}

/// Only if the terminus and the first residue carry nothing else.
fn replace_front(proforma: &str, from: &str, to: &str) -> Option<String> {
    let (before, after) = proforma.split_once(from)?;
    let is_alone = (before.is_empty() || before.ends_with('?')) && !after.starts_with('[');
    is_alone.then(|| [before, to, after].concat())
}
