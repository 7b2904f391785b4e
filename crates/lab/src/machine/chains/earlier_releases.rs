//! Replacements that a release up to 0.4 has recorded, and perhaps left half done. The directory took
//! those without a condition, so only the marks of 0.4 tell what their curators meant.

use directory::RecordedDeposit;
use spectra::{ShortDigest, shorten};

use super::{Chains, link_of, stem, successor};
use crate::machine::marks::earlier::{meant, overrules, published};

pub fn is_link_to(link: ShortDigest, old: &RecordedDeposit) -> bool {
    stem(&link) == stem(&old.digest)
}

impl Chains<'_> {
    /// 0.3.0 let a mistyped number name another run, and 0.4.0 numbered a replacement whose deposit
    /// had been kept since.
    pub(super) fn was_meant(self, new: &RecordedDeposit, old: &RecordedDeposit) -> bool {
        let (own, name) = (new.reading.provenance, shorten(&old.digest));
        let is_of_old = |bytes| old.reading.provenance.was_converted_into(&bytes);
        let is_overruled = |time| self.ledger.marks().has(overrules(&new.digest, time));
        let is_same_run = new.digest == successor(&old.digest)
            || own.was_converted_into(&name)
            || own.converted.is_some_and(is_of_old)
            || self.ledger.marks().has(meant(&new.digest, name));
        is_same_run
            && (!self.is_live(old)
                || own.replaces == Some(name)
                    && !self.was_kept(&old.digest)
                    && self.ledger.marks().earlier_keepings(&old.digest).all(is_overruled))
    }

    /// Whether 0.4.0 had not published it when its run was withdrawn, or another took its link.
    pub fn came_too_late(self, new: &RecordedDeposit) -> bool {
        let Some((link, old)) = link_of(new).zip(self.predecessor(new)) else { return false };
        let is_first = |it: &RecordedDeposit| it.number < new.number && it.digest != old.digest;
        let is_outrun = || {
            self.user_of(link).is_some_and(|it| is_first(it) && self.taken_over_by(it).is_some())
                && self.live_instead_of(new.digest).any(is_first)
        };
        self.ledger.marks().has(meant(&new.digest, link))
            && !self.ledger.marks().has(published(&new.digest, link))
            && (self.is_closed(link) && !self.is_live(old) || is_outrun())
    }

    /// The live deposits that stay beside a published replacement, each with that one's number.
    pub fn left_in_doubt(self) -> Vec<(u32, u32)> {
        let pair = |new: &RecordedDeposit| {
            let old = self.predecessor(new).filter(|old| self.is_live(old))?;
            let is_decided = match self.is_live(new) {
                true => self.taken_over_by(new).is_some(),
                false => self.is_closed(shorten(&new.digest)),
            };
            (!is_decided).then_some((old.number, new.number))
        };
        self.unfinished(self.ledger.published()).filter_map(pair).collect()
    }

    /// The pairs of searched deposits that have taken over from the same one.
    pub fn searched_rivals(self) -> Vec<(u32, u32)> {
        let is_searched =
            |it: &&RecordedDeposit| it.number <= self.ledger.published() && self.is_live(it);
        let all = self.index.replacements.iter().filter_map(|it| self.ledger.record(it.1));
        let pairs = all.filter(is_searched).flat_map(|own| {
            let rivals = self.earlier(own.digest).into_iter().filter_map(|it| self.heir(it.digest));
            rivals.filter(is_searched).map(|it| (own.number, it.number))
        });
        pairs.filter(|(one, other)| one < other).collect()
    }
}
