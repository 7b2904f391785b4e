//! The calls by which a lab has its withdrawn digests kept.
//!
//! A lab may have very many, and a thin line. So a running node moves only those that are needed.

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::state::{
    BARS_IN_A_STRETCH, HIGHEST_BAR, LabChange, MAX_BARS_AT_ONCE, MAX_STRETCHES_AT_ONCE, sum_of_bars,
};
use crate::{DirectoryError, Era};

/// Fewer are sent sooner than they are compared.
const FEWEST_COMPARED: usize = 4 * BARS_IN_A_STRETCH;

impl DirectoryClient {
    /// Says no if the directory keeps no more.
    pub async fn bar(&self, digests: &[[u8; 32]]) -> Result<bool, DirectoryError> {
        for some in self.perhaps_lacking(digests).await?.chunks(MAX_BARS_AT_ONCE) {
            match self.change_lab(LabChange::Bar(some.to_vec())).await {
                Err(DirectoryError::Invalid(_)) => return Ok(false),
                outcome => outcome?,
            };
        }
        Ok(true)
    }

    /// Leaves out each stretch that the directory has in this client's era, in which it loses none.
    async fn perhaps_lacking(&self, digests: &[[u8; 32]]) -> Result<Vec<[u8; 32]>, DirectoryError> {
        let mut all = digests.to_vec();
        let Some(era) = self.1.filter(|_| all.len() >= FEWEST_COMPARED) else { return Ok(all) };
        all.sort_unstable();
        let (stretches, rest) = all.as_chunks::<BARS_IN_A_STRETCH>();
        let mut lacking = Vec::new();
        for some in stretches.chunks(MAX_STRETCHES_AT_ONCE) {
            let firsts = some.iter().map(|stretch| stretch[0]).collect();
            let sums = match self.call(Request::BarSums { firsts }).await {
                Ok(Reply::BarSums(present, _)) if present != era => {
                    return Err(DirectoryError::NewEra);
                }
                Ok(Reply::BarSums(_, sums)) if sums.len() == some.len() => sums,
                Ok(_) => return Err(out_of_turn()),
                Err(error) => return Err(error),
            };
            let differing = some.iter().zip(sums).filter(|(own, sum)| sum_of_bars(*own) != *sum);
            lacking.extend(differing.flat_map(|(own, _)| own));
        }
        lacking.extend(rest);
        Ok(lacking)
    }

    /// All of the certificate's lab, with the era in which the directory has them.
    pub async fn bars(&self) -> Result<(Option<Era>, Vec<[u8; 32]>), DirectoryError> {
        self.rest_of_bars(None, Vec::new()).await
    }

    /// Those that begin so, and do not go on with zeros alone.
    pub async fn bars_beginning_with(&self, start: &[u8]) -> Result<Vec<[u8; 32]>, DirectoryError> {
        let filled_with = |byte| std::array::from_fn(|at| *start.get(at).unwrap_or(&byte));
        Ok(self.bars_up_to(None, Some(filled_with(0)), filled_with(u8::MAX)).await?.1)
    }

    /// Like [`bars`](Self::bars), if those so far were read in that `era`.
    pub(super) async fn rest_of_bars(
        &self,
        era: Option<Era>,
        so_far: Vec<[u8; 32]>,
    ) -> Result<(Option<Era>, Vec<[u8; 32]>), DirectoryError> {
        let (era, rest) = self.bars_up_to(era, so_far.last().copied(), HIGHEST_BAR).await?;
        Ok((era, era.map(|_| [so_far, rest].concat()).unwrap_or_default()))
    }

    async fn bars_up_to(
        &self,
        mut era: Option<Era>,
        after: Option<[u8; 32]>,
        last: [u8; 32],
    ) -> Result<(Option<Era>, Vec<[u8; 32]>), DirectoryError> {
        let mut all = Vec::new();
        loop {
            let after = all.last().copied().or(after);
            let (present, page) = match self.call(Request::BarsUpTo { after, last }).await {
                Ok(Reply::Bars(present, page)) => (present, page),
                Ok(_) => return Err(out_of_turn()),
                Err(DirectoryError::Invalid(_)) => return Ok((None, Vec::new())),
                Err(error) => return Err(error),
            };
            if era.replace(present).is_some_and(|earlier| earlier != present) {
                return Err(DirectoryError::NewEra);
            }
            all.extend(&page);
            if page.len() < MAX_BARS_AT_ONCE {
                return Ok((era, all));
            }
        }
    }
}
