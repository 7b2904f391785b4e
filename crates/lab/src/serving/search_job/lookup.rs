//! A job that is a look-up. It is costly, and so has one request.

use index::{Scope, Stopped};
use search::{Count, Forms, Reason, Reply, Work};
use spectra::SequenceKey;

use super::SearchJob;

/// A reply with fewer bytes of forms holds up no other.
const SHORT_REPLY_BYTES: usize = 4096;

impl SearchJob {
    pub(super) fn count(
        &self,
        scope: Scope<'_>,
        keep_going: impl FnMut() -> bool,
    ) -> Result<Count, Stopped> {
        let (snapshot, work) = (&self.context.snapshot, &self.requests[0].params.work);
        let Work::Lookup(peptide) = work else {
            return snapshot.count_forms(work.sequences(), scope, keep_going).map(Count::of_forms);
        };
        let forms =
            snapshot.count_forms(&[SequenceKey::of(peptide.as_bytes())], scope, keep_going)?;
        let former = formats::former_name(peptide);
        let names = former.as_deref().into_iter().chain([peptide.as_str()]);
        Ok(names.filter_map(|name| forms.get(name.as_bytes())).sum::<u64>().into())
    }

    pub(super) fn reply_with_count(&self, count: Count) {
        let (request, bytes) = (&self.requests[0], count.forms.byte_count());
        if bytes > Forms::MAX_BYTES {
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
