//! A lab's sightings against brute force, on libraries in which a query may have hundreds of matches.

use proptest::prelude::*;
use search::{Sighting, SightingOptions};
use spectra::{DepositEntry, Entry, FragmentTolerance, Spectrum, score};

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
    library: &'a [(u32, DepositEntry)],
    (query, entry): (&Query, u8),
    options: &SearchOptions,
    min_matched_peaks: u8,
) -> Option<Sighting<'a>> {
    let mut matches = Vec::new();
    for (deposit, held) in library {
        let Query { key, charge, peaks } = Query::prepare(held.spectrum());
        let is_near = match charge.max(query.charge) {
            0 => {
                let exact = SearchOptions { isotope_errors: vec![0].into(), ..options.clone() };
                options.isotope_errors.contains(&0)
                    && exact.windows(query.key, 1).any(|it| it.contains(&key))
            }
            known => options.windows(query.key, known).any(|window| window.contains(&key)),
        };
        let found = score::cosine(&query.peaks, &peaks, options.fragment);
        if (charge == 0 || [0, charge].contains(&query.charge))
            && is_near
            && found.millionths >= options.floor
            && found.matched_peaks >= min_matched_peaks
        {
            let peptide = held.identified().map(|it| &*it.peptide);
            matches.push((score::PERFECT - found.millionths, *deposit, held.index(), peptide));
        }
    }
    let &(shortfall, deposit, index, peptide) = matches.iter().min()?;
    let deposits = BTreeSet::from_iter(matches.iter().map(|it| it.1));
    Some(Sighting {
        entry,
        hundredths: ((score::PERFECT - shortfall) / 10_000) as u8,
        peptide,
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
        held in prop::collection::vec((1..=DEPOSITS, spectrum(vec![Some(2), Some(2), Some(3), None])), 0..1500),
        // In these deposits, every spectrum is unidentified, or else every other one.
        (unlabelled, mixed) in (0..=DEPOSITS, prop::sample::subsequence(vec![1, 2, 3, 4], 0..=4)),
        queries in prop::collection::vec(spectrum(vec![Some(2), Some(3), None]), 1..12),
        (options, min_matched_peaks) in (options(), 1..9u8),
        (after, through, retired) in (0..2u32, 2..=DEPOSITS, prop::option::of(1..=DEPOSITS)),
        // All in sheets, some, or none.
        fragment_index_rows in prop::sample::select(&[1, 150, 10_000][..]),
    ) {
        let mut library = Vec::from_iter(held.into_iter().zip(0..).map(|((deposit, spectrum), index)| {
            let is_unidentified = deposit == unlabelled || mixed.contains(&deposit) && index % 2 == 0;
            if is_unidentified {
                return (deposit, DepositEntry::Unidentified { index, spectrum });
            }
            let spectrum = Spectrum { charge: spectrum.charge.or(Some(2)), ..spectrum };
            let peptide = format!("PEP{}K", index % 7);
            (deposit, DepositEntry::Identified(Entry { index, peptide, usi: None, spectrum }))
        }));
        let folder = tempfile::tempdir().unwrap();
        let tuning = Tuning { fragment_index_rows, disk_group_spectra: 100, ..Tuning::default() };
        let index = Index::open_tuned(folder.path(), tuning).unwrap();
        let disk = DiskIndex::open(&folder.path().join("unidentified"), tuning).unwrap();
        for number in 1..=DEPOSITS {
            let (mut builder, mut on_disk, mut count) = (index.builder(), disk.builder(), 0);
            for (_, entry) in library.iter().filter(|it| it.0 == number) {
                match entry.identified() {
                    Some(entry) => builder.push(entry),
                    None => (count, ()) = (count + 1, on_disk.push(entry.index(), entry.spectrum())),
                }
            }
            let (digest, staged) = ([number as u8; 32], builder.finish().unwrap());
            on_disk.finish((digest, [0; 16])).unwrap().into_iter().for_each(|it| disk.add(it).unwrap());
            index.install(number, digest, staged.with_unidentified(count)).unwrap();
            if number == 3 {
                index.merge_step().and(disk.merge_step()).unwrap();
            }
        }
        let (mut context, replies) = serve(&index);
        context.unidentified = disk.into();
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

#[test]
fn only_the_sightings_that_need_unindexed_spectra_are_refused() {
    let index = Index::in_memory();
    index.install(3, [3; 32], index.builder().finish().unwrap().with_unidentified(1)).unwrap();
    let (context, replies) = lab(index);
    let work = Work::Sightings(SightingOptions { min_matched_peaks: 6 });
    let outcome = |work: &Work, deposits| {
        let params = Arc::new(BatchParams { work: work.clone(), ..BatchParams::default() });
        let targets = [Target::new(LabId(1), 0, Pin { deposits, ..Pin::default() })].into();
        let asked = Request { params, targets, ..request(1) };
        let reply = reply_to(asked.clone(), context.clone(), &replies);
        (reply.outcomes[0].1 == Outcome::Covered, reply == Reply::refusing(&asked, Reason::Behind))
    };
    let outcomes = [outcome(&work, 3), outcome(&work, 2), outcome(&Work::default(), 3)];
    assert_eq!(outcomes, [(false, true), (true, false), (true, false)]);
}
