//! A lab's sightings against brute force, on libraries in which a query may have hundreds of matches.

use proptest::prelude::*;
use search::{Sighting, SightingOptions};
use spectra::{Entry, FragmentTolerance, Spectrum, score};

use super::*;

const DEPOSITS: u32 = 4;

/// Few precursors and few peaks, so that isotope errors, ties and both minimums all matter.
fn spectrum(charges: Vec<Option<u8>>) -> impl Strategy<Value = Spectrum> {
    let heights = prop::collection::vec(prop::sample::select(&[0.0, 30.0, 100.0, 100.0][..]), 9);
    let precursor = (-3..=3, prop::sample::select(&[0.0, 0.004, 0.02][..]));
    (prop::sample::select(charges), precursor, heights).prop_map(
        |(charge, precursor, intensity)| {
            let (isotope, error): (i32, f64) = precursor;
            let precursor_mz = 600.0 + f64::from(isotope) * 0.501675 + error;
            let mz = (0..9).map(|peak| 200.0 + f64::from(peak) * 37.0 + 2.0 * error).collect();
            Spectrum { precursor_mz, charge, mz, intensity }
        },
    )
}

fn options() -> impl Strategy<Value = SearchOptions> {
    let precursors = vec![PrecursorTolerance::Ppm(20.0), PrecursorTolerance::Da(2.0)];
    let fragments = [0.02, 0.5].map(FragmentTolerance::Da).to_vec();
    let errors = prop::sample::subsequence(vec![-2, -1, 0, 1, 2], 1..=5);
    let floors = prop_oneof![Just(score::PERFECT), 500_000..950_000u32];
    (prop::sample::select(precursors), prop::sample::select(fragments), errors, floors).prop_map(
        |(precursor, fragment, errors, floor)| {
            let isotope_errors = errors.into();
            SearchOptions { precursor, fragment, isotope_errors, floor, ..Default::default() }
        },
    )
}

fn month_of(deposit: u32) -> Option<Month> {
    Month::new(2026, deposit as u8 - 1)
}

fn brute_force<'a>(
    library: &'a [(u32, Entry)],
    (query, entry): (&Query, u8),
    options: &SearchOptions,
    min_matched_peaks: u8,
) -> Option<Sighting<'a>> {
    let mut matches = Vec::new();
    for (deposit, held) in library {
        let Query { key, charge, peaks } = Query::prepare(&held.spectrum);
        let found = score::cosine(&query.peaks, &peaks, options.fragment);
        if [0, charge].contains(&query.charge)
            && options.windows(query.key, charge).any(|window| window.contains(&key))
            && found.millionths >= options.floor
            && found.matched_peaks >= min_matched_peaks
        {
            matches.push((score::PERFECT - found.millionths, *deposit, held.index, &*held.peptide));
        }
    }
    let &(shortfall, deposit, index, peptide) = matches.iter().min()?;
    let deposits = BTreeSet::from_iter(matches.iter().map(|it| it.1));
    Some(Sighting {
        entry,
        hundredths: ((score::PERFECT - shortfall) / 10_000) as u8,
        peptide: Some(peptide),
        spectra: matches.len() as u64,
        deposits: deposits.len() as u32,
        first_deposited: month_of(*deposits.first()?),
        best: (deposit, index),
    })
}

fn reply_to(request: Request, context: JobContext, replies: &Receiver<Vec<Reply>>) -> Reply {
    let (threads, mut cancellations) = (SearchThreads::new(8), Cancellations::default());
    threads.search(SearchJob::new(vec![request], context, &mut cancellations));
    replies.recv().unwrap().remove(0)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn sightings_equal_brute_force(
        held in prop::collection::vec((1..=DEPOSITS, spectrum(vec![Some(2), Some(2), Some(3)])), 0..1500),
        queries in prop::collection::vec(spectrum(vec![Some(2), Some(3), None]), 1..12),
        (options, min_matched_peaks) in (options(), 1..9u8),
        (after, through, retired) in (0..2u32, 2..=DEPOSITS, prop::option::of(1..=DEPOSITS)),
        // All in sheets, some, or none.
        fragment_index_rows in prop::sample::select(&[1, 150, 10_000][..]),
    ) {
        let mut library = Vec::from_iter(held.into_iter().zip(0..).map(|((deposit, spectrum), index)| {
            (deposit, Entry { index, peptide: format!("PEP{}K", index % 7), usi: None, spectrum })
        }));
        let folder = tempfile::tempdir().unwrap();
        let tuning = Tuning { fragment_index_rows, ..Tuning::default() };
        let index = Index::open_tuned(folder.path(), tuning).unwrap();
        for number in 1..=DEPOSITS {
            let mut builder = index.builder();
            library.iter().filter(|it| it.0 == number).for_each(|it| builder.push(&it.1));
            index.install(number, [number as u8; 32], builder.finish().unwrap()).unwrap();
        }
        let (mut context, replies) = serve(&index);
        context.months = Arc::new((1..=DEPOSITS).map(month_of).collect());
        context.retired = Arc::<[u32]>::from_iter(retired).into();

        let queries = Vec::from_iter(queries.iter().map(Query::prepare));
        let work = Work::Sightings(SightingOptions { min_matched_peaks });
        let pin = Pin { after, deposits: through, retired: retired.is_some().into() };
        let asked = Request {
            params: Arc::new(BatchParams { options: options.clone(), work, ..Default::default() }),
            targets: [Target::new(LabId(1), 0, pin)].into(),
            entries: QuerySubset::all(Arc::new(PackedBatch::new(&queries))),
            ..request(1)
        };
        let reply = reply_to(asked, context, &replies);

        library.retain(|&(deposit, _)| pin.spans(deposit) && Some(deposit) != retired);
        let row = |query| brute_force(&library, query, &options, min_matched_peaks);
        let expected = Vec::from_iter(queries.iter().zip(0..).filter_map(row));
        prop_assert_eq!(&reply.outcomes[..], [(0, Outcome::Covered)]);
        prop_assert_eq!(Vec::from_iter(reply.counts.iter().flat_map(|it| it.1.sightings())), expected);
    }
}

#[test]
fn sightings_that_were_not_searched_in_time_are_refused_and_not_empty() {
    let (context, replies) = lab(Index::in_memory());
    let work = Work::Sightings(SightingOptions { min_matched_peaks: 6 });
    let params = Arc::new(BatchParams { work, ..BatchParams::default() });
    let late = Request { params, budget_ms: 0, ..request(1) };
    assert_eq!(reply_to(late.clone(), context, &replies), Reply::refusing(&late, Reason::Deadline));
}
