//! Checks each answer against the deposits and withdrawals, by the numbers that they had at the time.

use std::collections::BTreeMap;

use crate::chaos::losses::{Choice, Numberings};
use crate::chaos::withdrawals;
use crate::checker::{self, Record, SentSearch, Verdict};

/// `setting` is a record that lacks only its deposits and searches.
pub fn check(
    setting: &Record,
    numberings: &Numberings,
    searches: Vec<(String, SentSearch)>,
) -> Verdict {
    let check_by = |choice: &Choice, searches: &[(String, SentSearch)]| {
        let (deposits, withdrawn) = numberings.records(choice);
        let sent = searches.iter().map(|(_, search)| search.clone()).collect();
        let mut verdict = checker::check(&Record { deposits, searches: sent, ..setting.clone() });
        verdict.violations.extend(withdrawals::violations(&withdrawn, searches));
        verdict
    };
    let mut groups: BTreeMap<Choice, Vec<_>> = BTreeMap::new();
    for search in searches {
        let choices = numberings.choices(&search.1);
        let fits = |choice: &&Choice| {
            choices.len() == 1
                || check_by(choice, std::slice::from_ref(&search)).violations.is_empty()
        };
        let choice = choices.iter().find(fits).unwrap_or(&choices[0]).clone();
        groups.entry(choice).or_default().push(search);
    }
    let mut verdict = Verdict::default();
    groups.iter().for_each(|(choice, searches)| verdict.absorb(check_by(choice, searches)));
    verdict
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use api::{Coverage, QuerySpectrum, SearchAnswer, SearchRequest, SpectrumResult, Status};
    use generator::{LabProfile, World};

    use super::*;
    use crate::chaos::losses::Loss;
    use crate::chaos::withdrawals::Withdrawal;
    use crate::checker::{Outcome, Promise, SentDeposit};
    use crate::oracle::{Deposit, Oracle};

    fn at(second: u64) -> Duration {
        Duration::from_secs(second)
    }

    /// No record is left of the time from 10 to 30. File 0 is older, and is withdrawn at `withdrawn`.
    /// File 1 is number 2 before the loss and 3 after it. File 2 is under way at the loss, and is then
    /// number 2. The answer at `second` is exact over the files of `order`.
    fn broken_by(
        second: u64,
        order: &[usize],
        withdrawn: Option<u64>,
        retired: &[u32],
    ) -> Vec<Promise> {
        let source = Arc::new(World::new(1).lab(0, LabProfile::default()));
        let receipts = [vec![(at(1), 1)], vec![(at(15), 2), (at(33), 3)], vec![(at(32), 2)]];
        let file = |(deposit, (first_sent, receipts))| SentDeposit {
            lab: "lab".into(),
            content: Deposit::Generated { source: source.clone(), deposit, spectra: 1 },
            first_sent,
            receipts,
        };
        let files: Vec<_> =
            (1..).zip([0, 14, 28].map(at).into_iter().zip(receipts)).map(file).collect();
        let withdrawal = withdrawn.map(at).map(|time| Withdrawal {
            lab: "lab".into(),
            file: 0,
            number: 1,
            first_sent: time,
            confirmed: Some(time),
        });
        let losses = [Loss { lab: "lab".into(), forgotten: at(10)..at(30) }];

        let (mut oracle, mut coverage) = (Oracle::default(), Coverage::default());
        (1..)
            .zip(order)
            .for_each(|(n, &file)| oracle.insert("lab", n, files[file].content.clone()));
        coverage.covered.insert("lab".into(), order.len() as u32);
        coverage.retired.insert("lab".into(), retired.to_vec());
        let copy = |file: &SentDeposit| QuerySpectrum::new("", file.content.entry(0).spectrum);
        let request =
            SearchRequest { spectra: files.iter().map(copy).collect(), ..Default::default() };
        let hits = oracle.answer(&request, &coverage).into_iter();
        let results = hits.map(|hits| SpectrumResult { hits, ..Default::default() }).collect();
        let (status, contacts, sent) = (Status::Complete, Default::default(), at(second));
        let search = SentSearch {
            request,
            scheduled: sent,
            sent,
            finished: sent,
            took: Duration::ZERO,
            gateway_working: true,
            outcome: Outcome::Answer(SearchAnswer {
                status,
                coverage,
                results,
                contacts,
                deposits: Default::default(),
            }),
        };
        let setting = Record { labs: vec!["lab".into()], ..Record::default() };
        let numberings = Numberings::new(&files, withdrawal.as_slice(), &losses);
        let verdict = check(&setting, &numberings, vec![("gateway".into(), search)]);
        verdict.violations.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn either_numbering_will_do_only_for_ten_seconds_after_a_loss() {
        let (old, new) = ([0, 1, 2], [0, 2, 1]);
        for (second, order, is_right) in
            [(29, old, true), (29, new, false), (39, old, true), (39, new, true), (40, old, false)]
        {
            let expected = Vec::from_iter((!is_right).then_some(Promise::Exact));
            assert_eq!(broken_by(second, &order, None, &[]), expected, "{second} {order:?}");
        }
        assert_eq!(broken_by(35, &[1, 0, 2], None, &[]), [Promise::Exact]);
    }

    #[test]
    fn a_loss_excuses_only_the_deposits_that_it_destroyed() {
        assert_eq!(broken_by(26, &[0], None, &[]), [Promise::Fresh]);
        assert_eq!(broken_by(31, &[0], None, &[]), []);
        assert_eq!(broken_by(31, &[], None, &[]), [Promise::Fresh]);
        assert_eq!(broken_by(43, &[0, 2], None, &[]), [Promise::Fresh]);
    }

    #[test]
    fn a_loss_excuses_only_the_withdrawals_that_it_destroyed() {
        assert_eq!(broken_by(50, &[0, 2, 1], Some(15), &[]), []);
        assert_eq!(broken_by(26, &[0, 1], Some(15), &[]), [Promise::Withdrawn]);
        assert_eq!(broken_by(50, &[0, 2, 1], Some(5), &[]), [Promise::Withdrawn]);
        assert_eq!(broken_by(50, &[0, 2, 1], Some(5), &[1]), []);
        assert_eq!(broken_by(50, &[0, 2, 1], Some(5), &[1, 2]), [Promise::Saved]);
    }
}
