//! Joining two answers to the same request into one that covers what either did.
//!
//! In a large mesh some lab is stalled at every moment, so asking again until one answer is
//! complete would never end. But the top k of a union lies within the top k of its parts, so
//! answers that miss different labs add up to an exact answer that misses none.

use std::collections::HashSet;

use api::{Coverage, Distinct, Hit, SearchAnswer, SearchRequest, Sighting, Status};

pub(crate) fn unite(
    mut earlier: SearchAnswer,
    mut later: SearchAnswer,
    request: &SearchRequest,
) -> SearchAnswer {
    if later.status == Status::Complete || !still_stands(&earlier.coverage, &later.coverage) {
        return later;
    }
    let coverage = &mut later.coverage;
    for (result, before) in later.results.iter_mut().zip(&mut earlier.results) {
        // Counts cannot be added up, so a lab's rows are those of the answer that covers more of it.
        let had_more = |row: &Sighting| {
            earlier.coverage.covered.get(&row.lab) > coverage.covered.get(&row.lab)
        };
        result.sightings.retain(|row| !had_more(row));
        result.sightings.extend(before.sightings.drain(..).filter(had_more));
        Sighting::sort(&mut result.sightings);
    }
    for (lab, deposits) in earlier.coverage.covered {
        coverage.missing.remove(&lab);
        let known = coverage.covered.entry(lab).or_default();
        *known = deposits.max(*known);
    }
    coverage.merge_declined(&[]);
    coverage.nameless.extend(earlier.coverage.nameless);
    coverage.retired.extend(earlier.coverage.retired);
    coverage.retired_omitted.extend(earlier.coverage.retired_omitted);
    if coverage.missing.is_empty() && !coverage.stale_members {
        later.status = Status::Complete;
    }
    later.contacts.extend(earlier.contacts);
    api::add_contexts(&mut later.deposits, earlier.deposits);
    for (result, earlier) in later.results.iter_mut().zip(earlier.results) {
        merge_hits(&mut result.hits, earlier.hits, request);
    }
    later
}

/// Whether an answer over only the labs that `earlier` lacks can be united with it. It cannot once
/// a lab has joined, which would pass for one that the researcher excluded.
pub(crate) fn supplements(earlier: &Coverage, later: &Coverage) -> bool {
    later.missing.keys().all(|lab| earlier.lists(lab)) && still_stands(earlier, later)
}

/// A list that was cut to k cannot lose hits afterwards, so an earlier answer is worthless once
/// one of its labs has left the mesh or retired a deposit, or once numbers may have changed.
fn still_stands(earlier: &Coverage, later: &Coverage) -> bool {
    earlier.era == later.era
        && earlier.covered.keys().all(|lab| {
            let is_unchanged =
                later.covered.contains_key(lab) && earlier.has_same_retired(lab, later);
            is_unchanged || later.missing.contains_key(lab)
        })
}

/// Makes `hits` the top k of `request` over both lists, in the order that a gateway gives them.
pub fn merge_hits(hits: &mut Vec<Hit>, others: Vec<Hit>, request: &SearchRequest) {
    fn identity(hit: &Hit) -> (&str, u32, u32) {
        (&hit.lab, hit.deposit, hit.index)
    }
    hits.extend(others);
    hits.sort_by(|a, b| b.score.total_cmp(&a.score).then_with(|| identity(a).cmp(&identity(b))));
    hits.dedup_by(|a, b| identity(a) == identity(b));
    if request.distinct != Some(Distinct::Spectrum) {
        let mut peptides = HashSet::new();
        hits.retain(|hit| peptides.insert(hit.peptide.clone()));
    }
    hits.truncate(request.hits_wanted());
}

#[cfg(test)]
mod tests {
    use api::{BestMatch, SpectrumResult};
    use proptest::prelude::*;

    use super::*;

    const LABS: usize = 4;

    /// The answer over `counts[lab]` deposits of each lab that is not `None`, by selection.
    fn answer(library: &[Hit], counts: &[Option<u32>], request: &SearchRequest) -> SearchAnswer {
        let mut coverage = Coverage::default();
        for (lab, count) in counts.iter().enumerate() {
            match count {
                Some(count) => drop(coverage.covered.insert(lab.to_string(), *count)),
                None => drop(coverage.missing.insert(lab.to_string(), "stalled".to_owned())),
            }
        }
        let mut left: Vec<&Hit> = library
            .iter()
            .filter(|hit| coverage.covered.get(&hit.lab) >= Some(&hit.deposit))
            .collect();
        let mut hits = Vec::new();
        while hits.len() < request.hits_wanted() && !left.is_empty() {
            let rank = |hit: &&&Hit| (-hit.score as i64, hit.lab.clone(), hit.deposit, hit.index);
            let best = *left.iter().min_by_key(rank).unwrap();
            match request.distinct {
                Some(Distinct::Spectrum) => left.retain(|hit| *hit != best),
                _ => left.retain(|hit| hit.peptide != best.peptide),
            }
            hits.push(best.clone());
        }
        let status = if coverage.missing.is_empty() { Status::Complete } else { Status::Partial };
        let row = |(lab, &through): (&String, &u32)| {
            let own = library.iter().filter(|hit| hit.lab == *lab && hit.deposit <= through);
            let Hit { score, deposit, index, .. } =
                *own.clone().max_by(|one, other| one.score.total_cmp(&other.score))?;
            let (lab, spectra, best) =
                (lab.clone(), own.count() as u64, BestMatch { deposit, index });
            Some(Sighting {
                lab,
                score,
                peptide: None,
                spectra,
                deposits: 1,
                first_deposited: None,
                best,
            })
        };
        let mut sightings = Vec::from_iter(coverage.covered.iter().filter_map(row));
        Sighting::sort(&mut sightings);
        let results = vec![SpectrumResult { id: String::new(), hits, sightings }];
        SearchAnswer {
            status,
            coverage,
            results,
            contacts: Default::default(),
            deposits: Default::default(),
        }
    }

    fn library() -> impl Strategy<Value = Vec<Hit>> {
        prop::collection::vec((0..4u8, 0..6u8, 0..LABS, 1..4u32), 0..40).prop_map(|entries| {
            let hit = |((score, peptide, lab, deposit), index): ((u8, u8, usize, u32), u32)| Hit {
                score: score.into(),
                peptide: peptide.to_string(),
                charge: 2,
                precursor_mz: 500.0,
                matched_peaks: 1,
                lab: lab.to_string(),
                deposit,
                index,
                usi: None,
            };
            entries.into_iter().zip(0..).map(hit).collect()
        })
    }

    proptest! {
        #[test]
        fn a_union_is_the_exact_answer_over_its_coverage(
            library in library(),
            first in prop::collection::vec(prop::option::of(0..4u32), LABS),
            second in prop::collection::vec(prop::option::of(0..4u32), LABS),
            k in 1..5i64,
            distinct in prop::sample::select(vec![None, Some(Distinct::Spectrum)]),
        ) {
            prop_assume!(second.contains(&None));
            let request = SearchRequest { k: Some(k), distinct, ..Default::default() };
            let both: Vec<_> = first.iter().zip(&second).map(|(a, b)| *a.max(b)).collect();
            let (earlier, later) = (answer(&library, &first, &request), answer(&library, &second, &request));
            prop_assert_eq!(unite(earlier, later, &request), answer(&library, &both, &request));
        }
    }

    #[test]
    fn a_retirement_voids_the_earlier_answer() {
        let request = SearchRequest::default();
        let earlier = answer(&[], &[Some(2), Some(1)], &request);
        let mut later = answer(&[], &[Some(2), None], &request);
        later.coverage.retired.insert("0".to_owned(), vec![1]);
        assert_eq!(unite(earlier, later.clone(), &request), later);
    }

    #[test]
    fn answers_of_two_eras_are_not_united() {
        let request = SearchRequest::default();
        let earlier = answer(&[], &[Some(2), Some(1)], &request);
        let mut later = answer(&[], &[Some(2), None], &request);
        later.coverage.era = Some("restored".to_owned());
        assert_eq!(unite(earlier, later.clone(), &request), later);
    }

    #[test]
    fn an_omitted_list_is_kept_and_a_change_of_it_voids_the_earlier_answer() {
        let request = SearchRequest::default();
        let omitting = |counts: &[Option<u32>], version: &str| {
            let (mut answer, version) = (answer(&[], counts, &request), version.to_owned());
            let list = api::OmittedList { count: 1, version };
            answer.coverage.retired_omitted.insert("0".to_owned(), list);
            answer
        };
        let (earlier, later) =
            (omitting(&[Some(2), Some(1)], "a"), omitting(&[Some(2), None], "b"));
        assert_eq!(unite(earlier.clone(), later.clone(), &request), later);
        assert_eq!(
            unite(earlier.clone(), answer(&[], &[None, Some(1)], &request), &request),
            earlier
        );
    }

    #[test]
    fn a_stale_list_of_members_is_never_complete() {
        let request = SearchRequest::default();
        let earlier = answer(&[], &[None, Some(1)], &request);
        let mut later = answer(&[], &[Some(2), None], &request);
        later.coverage.stale_members = true;
        let union = unite(earlier, later, &request);
        assert!(union.coverage.missing.is_empty());
        assert_eq!(union.status, Status::Partial);
    }
}
