//! Looking for a file's scans among those of the lab's deposits, present and withdrawn.

use library::{Digest, Error, SpectrumHashes};

use super::Storage;
use crate::machine::{Comparison, ToCompare};

impl Storage {
    /// Blocks. The arguments are those of [`library::HashIndex::compare`]. It leaves out the withdrawn
    /// deposits whose hashes this node lacks.
    pub fn compare_scans(
        &self,
        ToCompare { mut held, unnumbered, withdrawn }: ToCompare,
        from_log: impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync,
        (own, of_run): (&SpectrumHashes, &[u64]),
    ) -> Result<Comparison, Error> {
        let with_reading = |digest| Some((digest, self.library.reading_of(&digest)?.entries));
        held.extend(unnumbered.into_iter().filter_map(with_reading));
        let held = self.held_index.compare(&held, from_log, own, of_run)?;
        let withdrawn = withdrawn.into_iter().filter(|it| self.withdrawn_hashes.has(it));
        let withdrawn = Vec::from_iter(withdrawn.map(|digest| (digest, None)));
        let kept = |digest: &Digest| self.withdrawn_hashes.read(digest);
        let withdrawn = self.withdrawn_index.compare(&withdrawn, kept, own, of_run)?;
        Ok(Comparison { held, withdrawn, ..Comparison::default() })
    }
}
