//! A mark as a name and some bytes, for the ledger's file, and as 32 bytes that no file's digest has.
//!
//! Nodes of release 0.4 pass the latter on as withdrawals, and the directory keeps them as bars.
//! Neither form may ever change.

use std::sync::LazyLock;

use directory::ContextVersion;
use library::Digest;

use super::earlier::{self, TAG};
use super::{Mark, PolicyChange, RunWithdrawal};

/// Each kind's name, and how its packed form begins. Those that 0.4 could read back keep its form.
static KINDS: LazyLock<Vec<(&str, Vec<u8>)>> = LazyLock::new(|| {
    let new = |code| [&TAG[..], b"17:", &[code]].concat();
    let old = |code| earlier::prefix(code, &Digest::default()).to_vec();
    vec![
        ("closed", new(0)),
        ("ended", new(1)),
        ("kept", new(2)),
        ("lost-context", new(3)),
        ("upgraded", new(4)),
        ("binless", new(5)),
        ("tip-unsaved", new(6)),
        ("displaced", new(7)),
        ("unwitnessed", new(8)),
        ("withdrawal", new(9)),
        ("overridden", new(10)),
        ("questioned", new(11)),
        ("forked", new(34)),
        ("replaced", new(24)),
        ("hashed", new(16)),
        ("retired", old(3)),
        ("policy-changed", old(17)),
        ("policy-given-up", old(18)),
        ("loss-found", old(50)),
        ("loss-ended", old(51)),
        ("earlier", TAG.to_vec()),
    ]
});

fn start_of_kind(name: &str) -> &'static [u8] {
    &KINDS.iter().find(|it| it.0 == name).expect("each kind is listed").1
}

impl Mark {
    pub fn parts(self) -> (&'static str, Vec<u8>) {
        let bytes_of = |it: PolicyChange| [&it.author[..], &it.number.to_be_bytes()].concat();
        match self {
            Mark::Closed(link) => ("closed", link.into()),
            Mark::Ended(link) => ("ended", link.into()),
            Mark::Kept(link) => ("kept", link.into()),
            Mark::Withdrawal(it) => ("withdrawal", [&it.link[..], &it.tag].concat()),
            Mark::Overridden(withdrawal) => ("overridden", withdrawal.into()),
            Mark::Questioned(file) => ("questioned", file.into()),
            Mark::Retired(file) => ("retired", file.into()),
            Mark::Displaced(file) => ("displaced", file.into()),
            Mark::Forked(count) => ("forked", count.to_le_bytes().into()),
            Mark::LostContext(file, ContextVersion { counter, author }) => (
                "lost-context",
                [&file[..], &counter.to_le_bytes(), &author.to_le_bytes()].concat(),
            ),
            Mark::PolicyChanged(change) => ("policy-changed", bytes_of(change)),
            Mark::PolicyGivenUp(change) => ("policy-given-up", bytes_of(change)),
            Mark::LossFound(loss) => ("loss-found", loss.into()),
            Mark::LossEnded(loss) => ("loss-ended", loss.into()),
            Mark::Binless(file) => ("binless", file.into()),
            Mark::Replaced(file) => ("replaced", file.into()),
            Mark::Hashed(file) => ("hashed", file.into()),
            Mark::TipUnsaved(count) => ("tip-unsaved", count.to_le_bytes().into()),
            Mark::Unwitnessed(number) => ("unwitnessed", number.to_le_bytes().into()),
            Mark::Upgraded => ("upgraded", Vec::new()),
            Mark::Earlier(bytes) => ("earlier", bytes.into()),
        }
    }

    /// It ignores the bytes that are left over.
    pub fn from_parts(name: &str, bytes: &[u8]) -> Option<Mark> {
        let change = || {
            let (&author, number) = bytes.split_first_chunk()?;
            Some(PolicyChange { author, number: u64::from_be_bytes(*number.first_chunk()?) })
        };
        Some(match name {
            "closed" => Mark::Closed(*bytes.first_chunk()?),
            "ended" => Mark::Ended(*bytes.first_chunk()?),
            "kept" => Mark::Kept(*bytes.first_chunk()?),
            "withdrawal" => {
                let (&link, tag) = bytes.split_first_chunk()?;
                Mark::Withdrawal(RunWithdrawal { link, tag: *tag.first_chunk()? })
            }
            "overridden" => Mark::Overridden(*bytes.first_chunk()?),
            "questioned" => Mark::Questioned(*bytes.first_chunk()?),
            "retired" => Mark::Retired(*bytes.first_chunk()?),
            "displaced" => Mark::Displaced(*bytes.first_chunk()?),
            "forked" => Mark::Forked(u32::from_le_bytes(*bytes.first_chunk()?)),
            "lost-context" => {
                let (&file, version) = bytes.split_first_chunk()?;
                Mark::LostContext(file, earlier::version_in(*version.first_chunk()?))
            }
            "policy-changed" => Mark::PolicyChanged(change()?),
            "policy-given-up" => Mark::PolicyGivenUp(change()?),
            "loss-found" => Mark::LossFound(*bytes.first_chunk()?),
            "loss-ended" => Mark::LossEnded(*bytes.first_chunk()?),
            "binless" => Mark::Binless(*bytes.first_chunk()?),
            "replaced" => Mark::Replaced(*bytes.first_chunk()?),
            "hashed" => Mark::Hashed(*bytes.first_chunk()?),
            "tip-unsaved" => Mark::TipUnsaved(u32::from_le_bytes(*bytes.first_chunk()?)),
            "unwitnessed" => Mark::Unwitnessed(u32::from_le_bytes(*bytes.first_chunk()?)),
            "upgraded" => Mark::Upgraded,
            "earlier" => Mark::Earlier(*bytes.first_chunk()?),
            _ => return None,
        })
    }

    pub fn packed(self) -> Digest {
        let (name, bytes) = self.parts();
        let start = [start_of_kind(name), &bytes].concat();
        // Peers compare the exclusive or of all marks, in which similar ones would cancel out.
        let hash = blake3::hash(&start);
        *[&start[..], hash.as_bytes()].concat().first_chunk().expect("the hash alone is so long")
    }

    /// How the packed marks of the policy begin. A change comes first, so whoever reads them in turn
    /// finds it given up if it was by then.
    pub fn starts_of_the_policy() -> [&'static [u8]; 2] {
        ["policy-changed", "policy-given-up"].map(start_of_kind)
    }

    /// Nothing for a file's digest. Any mark that it gives is packed as the same bytes again.
    pub fn unpack(packed: &Digest) -> Option<Mark> {
        let read = |(name, prefix): &(&str, Vec<u8>)| {
            Mark::from_parts(name, packed.strip_prefix(&prefix[..])?)
        };
        KINDS.iter().filter_map(read).find(|it| it.packed() == *packed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_comes_back_from_both_forms() {
        let bytes = Vec::from_iter(1..=24);
        for (name, _) in KINDS.iter() {
            let mark = Mark::from_parts(name, &bytes).unwrap();
            assert!(mark.parts().0 == *name && bytes.starts_with(&mark.parts().1));
            assert_eq!(Mark::unpack(&mark.packed()), Some(mark));
        }
        assert_eq!(Mark::unpack(&[7; 32]), None);
    }

    #[test]
    fn similar_marks_do_not_cancel_out_in_the_sum_that_peers_compare() {
        let link = |file, generation| directory::replacement_link(&[file; 32], generation);
        let [one, other] = [link(1, 0), link(2, 0)];
        let of_two = [Mark::Closed(one), Mark::Closed(other), Mark::Ended(one), Mark::Ended(other)];
        for all in [of_two, [0, 1, 2, 3].map(|it| Mark::Closed(link(1, it)))] {
            let packed = all.map(Mark::packed);
            assert!((0..32).any(|at| packed.iter().fold(0, |sum, it| sum ^ it[at]) != 0));
        }
    }

    #[test]
    fn the_directory_knows_a_closing_and_no_bytes_are_lost_that_merely_begin_like_one() {
        let mut packed = Mark::Closed([7; 16]).packed();
        assert_eq!(packed, directory::closing_of(&[7; 16]));
        packed[31] ^= 1;
        assert_eq!(Mark::unpack(&packed).map(Mark::packed), Some(packed));
    }
}
