//! A job that is a look-up. It is costly, and so has one request.

use std::collections::HashMap;

use context::{ContextTable, DepositContext};
use index::{Scope, Stopped};
use search::{ByContext, ContextShare, Count, Forms, Reason, Reply, Work};
use spectra::SequenceKey;

use super::SearchJob;

/// A reply with fewer bytes of forms and contexts holds up no other.
const SHORT_REPLY_BYTES: usize = 4096;

/// Sorts the deposits that a look-up meets by their contexts.
struct Shares<'a> {
    table: &'a ContextTable,
    all: Vec<ContextShare<'a>>,
    of_context: HashMap<&'a DepositContext, u32>,
    /// By deposit number.
    of_deposit: Vec<Option<u32>>,
}

impl<'a> Shares<'a> {
    fn new(table: &'a ContextTable) -> Shares<'a> {
        Shares { table, all: Vec::new(), of_context: HashMap::new(), of_deposit: Vec::new() }
    }

    /// Its share's place in `all`.
    fn place_of(&mut self, deposit: u32) -> u32 {
        self.of_deposit.resize(self.of_deposit.len().max(deposit as usize + 1), None);
        *self.of_deposit[deposit as usize].get_or_insert_with(|| {
            let context = self.table.get(deposit);
            let place = *self.of_context.entry(context).or_insert_with(|| {
                self.all.push(ContextShare {
                    deposit,
                    context: context.encoded(),
                    spectra: vec![],
                });
                self.all.len() as u32 - 1
            });
            let first = &mut self.all[place as usize].deposit;
            *first = deposit.min(*first);
            place
        })
    }

    fn finish(mut self) -> ByContext {
        // A lab without contexts only says so.
        if let [ContextShare { context: "", spectra, .. }] = &mut self.all[..] {
            spectra.clear();
        }
        // If not all fit, the newest matter most.
        self.all.sort_unstable_by_key(|share| u32::MAX - share.deposit);
        ByContext::of(self.all)
    }
}

/// A hash of the numbers of the deposits in `scope`, or 0 if it has none. Clients store it, so it must
/// not change from one release to the next.
fn mark_of(scope: Scope<'_>) -> u64 {
    let hash_of = |deposit: u32| {
        let hash = blake3::hash(&deposit.to_le_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    };
    (1..=scope.through).filter(|&it| scope.holds(it)).map(hash_of).fold(0, u64::wrapping_add)
}

impl SearchJob {
    pub(super) fn count(
        &self,
        scope: Scope<'_>,
        keep_going: impl FnMut() -> bool,
    ) -> Result<Count, Stopped> {
        let (snapshot, params) = (&self.context.snapshot, &self.requests[0].params);
        if params.work == Work::FilterMarks {
            return Ok(Count { through: scope.through, ..mark_of(scope).into() });
        }
        let lone = if let Work::Lookup(peptide) = &params.work { Some(peptide) } else { None };
        let key = lone.map(|peptide| [SequenceKey::of(peptide.as_bytes())]);
        let sequences = key.as_ref().map_or(params.work.sequences(), |key| key);
        let mut shares = Shares::new(&self.context.contexts);
        let share_of = |deposit| params.context.is_some().then(|| shares.place_of(deposit));
        let mut found = snapshot.count_forms_by(sequences, scope, keep_going, share_of)?;
        if let Some(peptide) = lone {
            let former = formats::former_name(peptide);
            let names = [peptide, former.as_deref().unwrap_or(peptide)];
            found.retain(|(form, _), _| names.iter().any(|name| name.as_bytes() == &**form));
        }
        let mut forms: Vec<(&[u8], u64)> = Vec::new();
        for (&(ref form, share), &spectra) in &found {
            match forms.last_mut() {
                Some((last, all)) if lone.is_some() || *last == &**form => *all += spectra,
                _ => forms.push((form, spectra)),
            }
            if let Some(share) = share {
                shares.all[share as usize].spectra.push((forms.len() as u32 - 1, spectra));
            }
        }
        let count = Count::of_forms(forms);
        Ok(Count {
            // Without a filter, more deposits never mean fewer spectra.
            through: if scope.only.is_some() { scope.through } else { 0 },
            forms: if lone.is_some() { Forms::default() } else { count.forms },
            by_context: shares.finish(),
            ..count
        })
    }

    pub(super) fn reply_with_count(&self, count: Count) {
        let (request, bytes) = (&self.requests[0], count.byte_count());
        if count.forms.byte_count() > Forms::MAX_BYTES {
            return self.refuse(Reason::Overloaded);
        }
        let counts =
            Vec::from_iter((count.spectra > 0).then_some((request.targets[0].ordinal, count)));
        let reply = Reply { counts, ..Reply::covering(request) };
        if bytes <= SHORT_REPLY_BYTES {
            (self.context.replies)(vec![reply]);
        } else {
            self.reply_at_length(request, reply, self.expiries[0]);
        }
    }
}
