//! What the state knows a file by. Each is a digest, so that the state holds no names.

use std::fs::File;
use std::io;
use std::path::Path;

use flate2::read::MultiGzDecoder;

/// In hexadecimal.
pub type Digest = String;

pub fn digest_of(text: &str) -> Digest {
    blake3::hash(text.as_bytes()).to_string()
}

/// It is the same in each of the run's formats.
pub fn run_of(spectra: &Path) -> String {
    formats::run_stem(&spectra.to_string_lossy())
}

/// It stays the same when the file is gzipped.
pub fn content_of(path: &Path) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    match hasher.update_reader(MultiGzDecoder::new(File::open(path)?)) {
        // It is not gzipped, or its reader will say what is wrong.
        Err(error) if error.raw_os_error().is_none() => {
            Ok(hasher.reset().update_reader(File::open(path)?)?.finalize().to_string())
        }
        gunzipped => Ok(gunzipped?.finalize().to_string()),
    }
}

/// Of the contents of a file of spectra and its table together.
pub fn of_files(spectra: &Digest, table: Option<&Digest>) -> Digest {
    digest_of(&format!("{spectra}+{}", table.map_or("", String::as_str)))
}
