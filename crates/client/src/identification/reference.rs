//! What a run needs of its FASTA file and its background, and what labs hold of those proteins.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use flate2::bufread::MultiGzDecoder;
use identify::Excerpt;
use serde::{Deserialize, Serialize};

use super::reach::Holding;

/// The files of proteins, opened before the search so that a wrong name wastes no budget.
pub struct ProteinFiles {
    pub fasta: Box<dyn BufRead + Send>,
    pub background: Option<Box<dyn BufRead + Send>>,
}

impl ProteinFiles {
    pub fn open(fasta: &Path, background: Option<&Path>) -> io::Result<ProteinFiles> {
        Ok(ProteinFiles {
            fasta: open_fasta(fasta, "--fasta")?,
            background: background.map(|it| open_fasta(it, "--background")).transpose()?,
        })
    }
}

/// The file may be gzipped. `flag` is the one that named it.
pub fn open_fasta(path: &Path, flag: &str) -> io::Result<Box<dyn BufRead + Send>> {
    let cannot_read = because(format!("cannot read {}, given with {flag}", path.display()));
    let mut fasta: Box<dyn BufRead + Send> =
        Box::new(BufReader::new(File::open(path).map_err(&cannot_read)?));
    if fasta.fill_buf().map_err(&cannot_read)?.starts_with(&[0x1f, 0x8b]) {
        fasta = Box::new(BufReader::new(MultiGzDecoder::new(fasta)));
    }
    let first_letter =
        fasta.fill_buf().map_err(&cannot_read)?.iter().find(|byte| byte.is_ascii_graphic());
    if !first_letter.is_some_and(|letter| b">;#".contains(letter)) {
        return Err(io::Error::other(format!(
            "{} is not a FASTA file, which starts with >; give {flag} a file of proteins",
            path.display()
        )));
    }
    Ok(fasta)
}

/// Puts `what` before an error's own words.
pub(super) fn because(what: impl std::fmt::Display) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{what}: {error}"))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reference {
    /// Those of the two files' texts.
    pub hashes: (String, Option<String>),
    pub excerpt: Excerpt,
    /// The run's sequences that the background has too, each with a protein of it. Those of a whole
    /// excerpt count as the run's.
    pub background: Option<HashMap<String, String>>,
    /// By a protein's place in the FASTA file: labs that a look-up has found to hold a specific
    /// peptide of it. `None` if the proteins were not looked up.
    pub holdings: Option<BTreeMap<u32, BTreeSet<Holding>>>,
    /// The proteins of which a look-up has asked for every specific peptide. Of any other, the labs
    /// may hold more forms.
    #[serde(default)]
    pub exhausted: BTreeSet<u32>,
}

impl Reference {
    /// `sequences` are all that the run may ask about.
    pub fn read(files: ProteinFiles, mut sequences: BTreeSet<String>) -> io::Result<Reference> {
        let (excerpt, of_fasta) = hashed(files.fasta, |it| Excerpt::read(it, &sequences))
            .map_err(because("cannot read the file given with --fasta"))?;
        let background = files.background.map(|background| {
            let whole = excerpt.entries.values().filter(|_| excerpt.is_whole);
            sequences.extend(whole.flat_map(|it| it.tryptic_peptides()));
            hashed(background, |it| identify::background_holders(sequences, it))
                .map_err(because("cannot use the file given with --background"))
        });
        let (background, of_background) = background.transpose()?.unzip();
        Ok(Reference {
            hashes: (of_fasta, of_background),
            excerpt,
            background,
            ..Reference::default()
        })
    }

    /// `other` is from the same files.
    pub fn add(&mut self, other: Reference) {
        self.excerpt.entries.extend(other.excerpt.entries);
        if let Some((own, theirs)) = self.background.as_mut().zip(other.background) {
            own.extend(theirs);
        }
        self.exhausted.extend(other.exhausted);
        if let Some(theirs) = other.holdings {
            let own = self.holdings.get_or_insert_default();
            theirs.into_iter().for_each(|(place, labs)| own.entry(place).or_default().extend(labs));
        }
    }

    pub fn is_specific(&self, sequence: &str) -> bool {
        !self.background.as_ref().is_some_and(|it| it.contains_key(sequence))
    }
}

/// What `read` makes of the `text`, and the text's hash.
fn hashed<T>(
    text: impl Read,
    read: impl FnOnce(&mut dyn BufRead) -> io::Result<T>,
) -> io::Result<(T, String)> {
    struct Hashing<Text>(Text, blake3::Hasher);
    impl<Text: Read> Read for Hashing<Text> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.read(buffer).inspect(|&length| _ = self.1.update(&buffer[..length]))
        }
    }
    let mut text = BufReader::with_capacity(1 << 16, Hashing(text, blake3::Hasher::new()));
    Ok((read(&mut text)?, text.into_inner().1.finalize().to_string()))
}
