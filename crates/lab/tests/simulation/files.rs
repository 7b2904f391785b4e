//! A model deposit has one spectrum, which follows from its digest.

use directory::{NewDeposit, Reading, SealedName};
use library::Digest;
use spectra::{Bins, Hit, Provenance, Query, SearchOptions, score};

/// How many precursors there are. A lab may lack some, and so be ruled out.
pub const PRECURSORS: u8 = 5;

pub fn digest(file: u8) -> Digest {
    *blake3::hash(&[file]).as_bytes()
}

pub fn begin_with(files: &[Digest], history: spectra::History) -> bool {
    let first = files.iter().take(history.deposits as usize);
    let hash = first.fold([0; 32], |hash, file| directory::extend_running_hash(&hash, file));
    spectra::History::shorten(&hash) == history.hash
}

/// For traces, and as its peptide.
pub fn name(digest: &Digest) -> String {
    format!("F{}", &library::hex(digest)[59..])
}

pub fn query(precursor: u8, weight: u8) -> Query {
    let peaks = [(200_000, 255), (300_000, weight.max(30))].into_iter().collect();
    Query { key: 50_000_000 + 1_000_000 * u32::from(precursor), charge: 2, peaks }
}

pub fn spectrum(digest: &Digest) -> Query {
    // Few weights, so that scores often tie.
    query(digest[0] % PRECURSORS, digest[1] & 0xc0)
}

pub fn describe(digest: Digest) -> NewDeposit {
    describe_as(digest, Provenance::default())
}

pub fn describe_as(digest: Digest, provenance: Provenance) -> NewDeposit {
    let (mut bins, Query { key, charge, .. }) = (Bins::default(), spectrum(&digest));
    bins.insert(key, charge);
    NewDeposit { digest, name: SealedName::default(), reading: Reading::new(1, provenance), bins }
}

/// The hit that a deposit gives, as (number, digest), at the lab of this ordinal.
pub fn hit(
    query: &Query,
    options: &SearchOptions,
    lab: u16,
    deposit: (u32, &Digest),
) -> Option<Hit> {
    let Query { key, charge, peaks } = spectrum(deposit.1);
    let found =
        (key == query.key).then(|| score::cosine(&query.peaks, &peaks, options.fragment))?;
    Some(Hit {
        score: found.millionths,
        lab,
        deposit: deposit.0,
        index: 0,
        peptide: name(deposit.1).into(),
        charge,
        precursor_mz: f64::from(key) / 1e5,
        matched_peaks: found.matched_peaks,
        usi: None,
    })
}

/// The ranking rule, by sorting.
pub fn best(hits: impl Iterator<Item = Hit>, options: &SearchOptions) -> Vec<Hit> {
    let mut hits = Vec::from_iter(hits);
    hits.sort_by_key(|hit| (u32::MAX - hit.score, hit.lab, hit.deposit));
    hits.truncate(options.k.into());
    hits
}

/// The value's `Debug` text, with each list of 32 bytes as a short name.
pub fn abridge(value: &impl std::fmt::Debug) -> String {
    let shorten = |part: &str| {
        let (list, rest) = part.split_once(']')?;
        let bytes = list.split(", ").map(str::parse).collect::<Result<Vec<u8>, _>>().ok()?;
        Some(format!("{}{rest}", name(&bytes.try_into().ok()?)))
    };
    let text = format!("{value:?}");
    let mut parts = text.split('[');
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |text, part| text + &shorten(part).unwrap_or_else(|| format!("[{part}")))
}
