//! The peptides that labs may have seen of some proteins, and which of them other proteins have too.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufRead};
use std::ops::{Range, RangeInclusive};

use aho_corasick::AhoCorasick;
use api::{Digest, DigestRequest, DigestedPeptide, DigestedProtein, Problem};

use crate::fasta::{STOP, read_fasta};
use crate::trypsin::{follows_a_site, is_tryptic_end};

const LENGTHS: RangeInclusive<usize> = 6..=50;
const MISSED_CLEAVAGES: usize = 2;
/// A tenth of a day's default budget. With trypsin alone that is about 1,000 viral proteins.
pub(crate) const MAX_PEPTIDES: usize = 100_000;
pub(crate) const MAX_PROTEINS: usize = 10_000;
/// Longer than any known protein.
const MAX_RESIDUES: usize = 100_000;
/// Of a header, so that a name which many peptides repeat stays small.
const MAX_ACCESSION_BYTES: usize = 100;

/// Cuts each protein as trypsin does.
pub fn digest(fasta: impl BufRead, is_semi_tryptic: bool) -> io::Result<Digest> {
    let (mut proteins, mut peptide_count, mut fault) = (Vec::new(), 0, None);
    read_fasta(fasta, |header, residues| {
        if fault.is_some() {
            return;
        }
        let (accession, description) = names_of(header);
        let residues = residues.strip_suffix(&[STOP]).unwrap_or(residues);
        if is_nucleic(base_count(residues), residues.len()) {
            fault = Some(format!("{accession} is DNA or RNA; give the file of its proteins"));
            return;
        }
        if residues.len() > MAX_RESIDUES {
            fault =
                Some(format!("{accession} has over {MAX_RESIDUES} residues, so it is no protein"));
            return;
        }
        let (mut spans, mut offset) = (Vec::new(), 0);
        for chain in residues.split(|&it| it == STOP) {
            let in_chain = spans_of(chain, is_semi_tryptic).into_iter();
            spans.extend(in_chain.map(|span| offset + span.start..offset + span.end));
            offset += chain.len() + 1;
        }
        peptide_count += spans.len();
        if peptide_count > MAX_PEPTIDES || proteins.len() == MAX_PROTEINS {
            fault = Some(format!(
                "it has over {MAX_PROTEINS} proteins or {MAX_PEPTIDES} peptides; split it, or keep \
                 only the proteins that matter"
            ));
            return;
        }
        let peptide = |span: Range<usize>| DigestedPeptide {
            start: span.start + 1,
            end: span.end,
            sequence: String::from_utf8_lossy(&residues[span]).into(),
            background: None,
        };
        proteins.push(DigestedProtein {
            accession: accession.to_owned(),
            description: description.to_owned(),
            length: residues.len(),
            peptides: spans.into_iter().map(peptide).collect(),
        });
    })?;
    let (shortest, longest) = LENGTHS.into_inner();
    let none = || format!("its proteins have no peptide of {shortest} to {longest} residues");
    match fault.or_else(|| (peptide_count == 0).then(none)) {
        Some(fault) => Err(io::Error::other(fault)),
        None => Ok(Digest { proteins }),
    }
}

/// Names for each peptide the first protein of `background` that has it.
pub fn mark_background(digest: &mut Digest, background: impl BufRead) -> io::Result<()> {
    let plain =
        |sequence: &str| String::from_iter(spectra::residues(sequence.as_bytes()).map(char::from));
    let holders =
        background_holders(digest.sequences().iter().map(|it| plain(it)).collect(), background)?;
    for peptide in digest.proteins.iter_mut().flat_map(|protein| &mut protein.peptides) {
        peptide.background = holders.get(&plain(&peptide.sequence)).cloned();
    }
    Ok(())
}

/// Those `sequences` that a protein of `background` has anywhere, whatever the enzyme, each with the
/// first such protein. They are bare residues, with I written as L.
pub fn background_holders(
    sequences: BTreeSet<String>,
    background: impl BufRead,
) -> io::Result<HashMap<String, String>> {
    let finder = AhoCorasick::new(&sequences).map_err(io::Error::other)?;
    let mut holders = vec![None; sequences.len()];
    read_proteins(background, |header, residues| {
        for found in finder.find_overlapping_iter(&Vec::from_iter(spectra::residues(residues))) {
            holders[found.pattern().as_usize()]
                .get_or_insert_with(|| names_of(header).0.to_owned());
        }
    })?;
    Ok(sequences
        .into_iter()
        .zip(holders)
        .filter_map(|(sequence, holder)| Some((sequence, holder?)))
        .collect())
}

/// The answer to `POST /v1/digest`.
pub fn digest_for(request: &DigestRequest) -> Result<Digest, Problem> {
    let refusal =
        |what| move |error| Problem::bad_request(format!("cannot use the {what}: {error}"));
    let mut found =
        digest(request.fasta.as_bytes(), request.semi_tryptic).map_err(refusal("FASTA"))?;
    if let Some(background) = &request.background {
        mark_background(&mut found, background.as_bytes()).map_err(refusal("background"))?;
    }
    Ok(found)
}

/// As [`read_fasta`], but it refuses DNA and RNA. The file is judged as a whole, because a large
/// database has a few such entries among its proteins.
pub(crate) fn read_proteins(
    fasta: impl BufRead,
    mut take: impl FnMut(&str, &[u8]),
) -> io::Result<()> {
    let (mut bases, mut letters) = (0, 0);
    read_fasta(fasta, |header, residues| {
        (bases, letters) = (bases + base_count(residues), letters + residues.len());
        take(header, residues);
    })?;
    match is_nucleic(bases, letters) {
        true => Err(io::Error::other("it is DNA or RNA; give the file of its proteins")),
        false => Ok(()),
    }
}

pub(crate) fn base_count(residues: &[u8]) -> usize {
    residues.iter().filter(|it| b"ACGTUN".contains(it)).count()
}

/// A genome may have a few letters for uncertain bases, such as R and Y.
pub(crate) fn is_nucleic(bases: usize, letters: usize) -> bool {
    letters > LENGTHS.end() * 2 && letters - bases <= letters / 50
}

/// The accession and the description.
fn names_of(header: &str) -> (&str, &str) {
    let (accession, description) = header.split_once(char::is_whitespace).unwrap_or((header, ""));
    (&accession[..accession.floor_char_boundary(MAX_ACCESSION_BYTES)], description.trim())
}

/// In order. Trypsin seldom cuts before P, and a first M is often removed. So a peptide may end
/// at such a site, and to pass one is no missed cleavage.
pub(crate) fn spans_of(residues: &[u8], is_semi_tryptic: bool) -> Vec<Range<usize>> {
    let is_an_end = |at: usize| is_tryptic_end(residues, at);
    let mut spans = Vec::new();
    for start in (0..residues.len()).filter(|&start| is_semi_tryptic || is_an_end(start)) {
        let mut missed = 0;
        for end in start + 1..=residues.len().min(start + LENGTHS.end()) {
            let has_ends = match is_semi_tryptic {
                true => is_an_end(start) || is_an_end(end),
                false => is_an_end(end),
            };
            if has_ends && LENGTHS.contains(&(end - start)) {
                spans.push(start..end);
            }
            missed +=
                usize::from(follows_a_site(residues, end) && residues.get(end) != Some(&b'P'));
            if missed > MISSED_CLEAVAGES {
                break;
            }
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peptides_of(residues: &str, is_semi_tryptic: bool) -> Vec<String> {
        let digest = digest(format!(">P1\n{residues}").as_bytes(), is_semi_tryptic).unwrap();
        let peptides = &digest.proteins[0].peptides;
        assert!(peptides.iter().all(|it| it.sequence == residues[it.start - 1..it.end]));
        peptides.iter().map(|it| it.sequence.clone()).collect()
    }

    #[test]
    fn trypsin_may_miss_two_sites_and_any_before_proline() {
        let expected = "MAAAAAK MAAAAAKDR MAAAAAKDRPEK MAAAAAKDRPEKFR AAAAAK AAAAAKDR AAAAAKDRPEK \
                        AAAAAKDRPEKFR DRPEKFR DRPEKFRGG PEKFRGG";
        assert_eq!(peptides_of("MAAAAAKDRPEKFRGG", false).join(" "), expected);
    }

    #[test]
    fn a_semi_tryptic_peptide_has_one_end_from_trypsin() {
        assert_eq!(
            peptides_of("DEFGHWYK", true),
            ["DEFGHW", "DEFGHWY", "DEFGHWYK", "EFGHWYK", "FGHWYK"]
        );
    }

    #[test]
    fn the_background_counts_anywhere_in_a_protein_with_i_and_l_alike() {
        let mut found = digest(&b">V1 spike\nDEFGHIKWYVDEFR"[..], false).unwrap();
        mark_background(&mut found, &b">H1\nWYVDE\n>H2 host\nFRAADEF\nGHLKAA\n>H3\nDEFGHIK"[..])
            .unwrap();
        let marks =
            found.proteins[0].peptides.iter().map(|it| (&*it.sequence, it.background.as_deref()));
        assert!(marks.eq([("DEFGHIK", Some("H2")), ("DEFGHIKWYVDEFR", None), ("WYVDEFR", None)]));
    }

    #[test]
    fn a_genome_with_uncertain_bases_is_refused_as_proteins_and_as_a_background() {
        let genome = format!(">G\nACGTACGTR{}\n", "ACGT".repeat(100));
        let error = digest(genome.as_bytes(), false).unwrap_err();
        assert!(error.to_string().contains("DNA or RNA"));
        let mut found = digest(&b">V1\nDEFGHIK"[..], false).unwrap();
        let error = mark_background(&mut found, genome.as_bytes()).unwrap_err();
        assert!(error.to_string().contains("DNA or RNA"));
        mark_background(&mut found, format!("{genome}>H1\n{}", "DEFGHIK".repeat(9)).as_bytes())
            .unwrap();
    }

    #[test]
    fn a_background_of_headers_alone_is_refused() {
        let mut found = digest(&b">V1\nDEFGHIK"[..], false).unwrap();
        let error = mark_background(&mut found, &b">H1 DEFGHIK\n>H2\n*\n"[..]).unwrap_err();
        assert!(error.to_string().contains("no residues"));
        mark_background(&mut found, &b">H1\nDEFGHIK\n>H2\n"[..]).unwrap();
    }

    #[test]
    fn a_genome_and_a_file_with_too_much_or_nothing_are_refused() {
        let refusal = |text: String| digest(text.as_bytes(), false).unwrap_err().to_string();
        assert!(refusal(format!(">G\n{}", "ACGT".repeat(100))).contains("DNA or RNA"));
        assert!(
            refusal(format!(">P\n{}\n", "DEFGHIK".repeat(5000)).repeat(10)).contains("split it")
        );
        assert!(refusal(">P\nDEK".into()).contains("no peptide"));
        assert!(refusal("DEFGHIK".into()).contains("not a FASTA"));
    }
}
