//! The runs that a table names, and which of them a file is.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;

use percent_encoding::percent_decode_str;

use crate::text::excerpt;
use crate::transcoding::decode;

/// What FragPipe and MetaMorpheus add to the names of the copies that they make of a run.
const ENGINE_SUFFIXES: [&str; 4] = ["_uncalibrated", "_calibrated", "-averaged", "-calib"];

/// A path as it is read from a table: UTF-8, and any other byte as Latin-1.
pub fn path_as_text(path: &Path) -> Cow<'_, str> {
    decode(path.as_os_str().as_encoded_bytes())
}

/// `C:\data\Run7.mzML.gz` and `Run7.raw` are the run `run7`.
pub fn run_stem(path: &str) -> String {
    let name = path.trim_end_matches(['/', '\\']).rsplit(['/', '\\']).next().unwrap_or(path);
    let name = name.to_ascii_lowercase();
    let endings =
        [".gz", ".mzml", ".mgf", ".raw", ".mzxml", ".d", ".wiff", ".pep.xml", ".pepxml", ".pin"];
    let stem = endings
        .iter()
        .fold(name.as_str(), |name, ending| name.strip_suffix(ending).unwrap_or(name));
    stem.strip_prefix("interact-").unwrap_or(stem).to_owned()
}

/// A run's identity, since two folders may hold runs of one name: `C:\data\Run7.raw` is `c:/data/run7`.
pub fn run_path(path: &str) -> String {
    let parts = path.split(['/', '\\']).filter(|part| !["", "."].contains(part));
    let mut parts = Vec::from_iter(parts.map(str::to_ascii_lowercase));
    parts.pop();
    parts.push(run_stem(path));
    parts.join("/")
}

/// Many tools write a plain path for a URI, so `50%25min` may be just that. Only escapes of
/// blanks, and of letters beyond ASCII, are too unlikely for a name.
pub(super) fn run_at_uri(uri: &str) -> String {
    let path = uri.replace("%20", " ");
    let decoded = percent_decode_str(&path).decode_utf8().ok();
    let has_letters = |it: &str| path.is_ascii() && !it.is_ascii();
    run_path(decoded.as_deref().filter(|it| has_letters(it)).unwrap_or(&path))
}

/// The last part of a [`run_path`].
pub(super) fn stem_of(run: &str) -> &str {
    run.rsplit('/').next().unwrap_or(run)
}

/// The one of `runs` whose path ends most like the file's.
pub(super) fn choose<'a>(runs: &'a BTreeSet<String>, file: &Path) -> Result<&'a str, String> {
    // Some tools write the sign for an unknown letter in place of each byte that is not UTF-8.
    let lossy = || choose_by_text(runs, &file.to_string_lossy());
    choose_by_text(runs, &path_as_text(file)).or_else(|why| lossy().or(Err(why)))
}

fn choose_by_text<'a>(runs: &'a BTreeSet<String>, file: &str) -> Result<&'a str, String> {
    let file = run_path(file);
    let has_namesake = runs.iter().any(|run| stem_of(run) == stem_of(&file));
    let plain = |run: &str| {
        let suffixes = ENGINE_SUFFIXES.iter().filter(|_| !has_namesake);
        suffixes.fold(run, |run, suffix| run.strip_suffix(suffix).unwrap_or(run)).to_owned()
    };
    let shared = |run: &str| {
        let (run, file) = (plain(run), plain(&file));
        run.rsplit('/').zip(file.rsplit('/')).take_while(|(theirs, ours)| theirs == ours).count()
    };
    let mut ranked = Vec::from_iter(runs.iter().map(|run| (Reverse(shared(run)), run.as_str())));
    ranked.sort();
    let stem = stem_of(&file);
    match ranked[..] {
        [] | [(Reverse(0), _), ..] => {
            let stems = BTreeSet::from_iter(runs.iter().map(|run| stem_of(run)));
            let runs = excerpt(Vec::from_iter(stems).join(", "));
            Err(format!("none of its runs ({runs}) is \"{stem}\"; say which it is with --run"))
        }
        [(best, first), (next, second), ..] if best == next => Err(format!(
            "it has several runs called \"{stem}\", such as {} and {}; say which it is with --run",
            excerpt(first),
            excerpt(second)
        )),
        [(_, run), ..] => Ok(run),
    }
}
