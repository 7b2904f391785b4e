//! The node's [tip](crate::machine::Tip), in a file beside its policy.

use std::io;
use std::path::{Path, PathBuf};

use spectra::LabId;

use crate::machine::Tip;
use crate::synced_file;

pub struct TipFile {
    path: PathBuf,
    /// It keys the checksum, since another lab or another mesh may be set up in the same folder.
    owner: [u8; 32],
}

impl TipFile {
    /// `authority` is the text of the mesh's certificate.
    pub fn of(lab: LabId, authority: &str, policy_file: &Path) -> TipFile {
        let mut path = policy_file.as_os_str().to_owned();
        path.push(".tip");
        let owner = format!("{} {}", lab.0, String::from_iter(authority.split_whitespace()));
        TipFile { path: path.into(), owner: blake3::hash(owner.as_bytes()).into() }
    }

    fn checksum(&self, text: &str) -> String {
        blake3::keyed_hash(&self.owner, text.as_bytes()).to_string()
    }

    /// Blocks. A node without its tip knows less, and nothing false.
    pub fn read(&self) -> Option<Tip> {
        let parse = |bytes: Vec<u8>| {
            let (sum, text) =
                str::from_utf8(&bytes).ok()?.trim_end().split_once(char::is_whitespace)?;
            serde_json::from_str(text).ok().filter(|_| sum == self.checksum(text))
        };
        let tip = synced_file::read(&self.path).transpose()?.ok().and_then(parse);
        if tip.is_none() {
            tracing::warn!(path = ?self.path, "the tip is unreadable or another lab's, and is ignored");
        }
        tip
    }

    /// Durable when it returns.
    pub fn write(&self, tip: &Tip) -> io::Result<()> {
        let text = serde_json::to_string(tip)?;
        let text = format!("{} {text}\n", self.checksum(&text));
        net::replace_file(&self.path, &text, 0o600).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tip_counts_only_whole_and_for_its_own_lab_and_mesh() {
        let folder = tempfile::tempdir().unwrap();
        let of = |lab, mesh| TipFile::of(LabId(lab), mesh, &folder.path().join("policy.toml"));
        let corrections =
            vec![([1; 32], directory::ContextVersion { counter: u64::MAX, author: 7 })];
        let mut tip = Tip { withdrawn: vec![3], corrections, ..Tip::default() };
        tip.standing.resize(2, Default::default());
        (tip.standing[0].link, tip.standing[1].tag) = ([200; 16], [1, 2, 3, 4]);
        of(1, "mesh").write(&tip).unwrap();
        assert_eq!(of(1, "mesh\r\n").read(), Some(tip));
        assert_eq!([of(2, "mesh").read(), of(1, "other").read()], [None, None]);
        let text = std::fs::read_to_string(of(1, "mesh").path).unwrap();
        std::fs::write(of(1, "mesh").path, text.replace("[3]", "[4]")).unwrap();
        assert_eq!(of(1, "mesh").read(), None);
    }
}
