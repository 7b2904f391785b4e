//! Reading a FASTA file.

use std::io::{self, BufRead};

/// How a translation marks a stop codon.
pub(crate) const STOP: u8 = b'*';

/// Gives each header, and the residues in capitals with their stops.
pub(crate) fn read_fasta(fasta: impl BufRead, mut take: impl FnMut(&str, &[u8])) -> io::Result<()> {
    let not_fasta = || io::Error::other("it is not a FASTA file, which starts with >");
    let (mut header, mut residues) = (None::<String>, Vec::new());
    let mut has_residues = false;
    let mut take = |header: &str, residues: &[u8]| {
        has_residues |= residues.iter().any(|&it| it != STOP);
        take(header, residues);
    };
    for line in fasta.split(b'\n') {
        let line = line?;
        for line in line.split(|&byte| byte == b'\r') {
            match line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii() {
                [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
                    return Err(io::Error::other("it is in UTF-16; save it as UTF-8"));
                }
                text if text.contains(&0) => {
                    return Err(io::Error::other(
                        "it is damaged: it has zero bytes; copy it again",
                    ));
                }
                [] | [b';' | b'#', ..] => {}
                [b'>', next @ ..] => {
                    let next = String::from_utf8_lossy(next).trim().to_owned();
                    if let Some(header) = header.replace(next) {
                        take(&header, &std::mem::take(&mut residues));
                    }
                }
                _ if header.is_none() => return Err(not_fasta()),
                letters if letters.contains(&b'>') => {
                    return Err(io::Error::other(
                        "a header begins with > in the middle of a line, as when files are joined; \
                         put a line break before it",
                    ));
                }
                letters => residues.extend(
                    letters
                        .iter()
                        .filter(|each| each.is_ascii_alphabetic() || **each == STOP)
                        .map(u8::to_ascii_uppercase),
                ),
            }
        }
    }
    take(&header.ok_or_else(not_fasta)?, &residues);
    has_residues.then_some(()).ok_or_else(|| io::Error::other("it has headers, but no residues"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_inside_a_line_is_never_taken_for_residues() {
        let joined = read_fasta(&b">a x->y\nPEPK>b\nAAK\n"[..], |_, _| ());
        assert!(joined.unwrap_err().to_string().contains("line break"));
        assert!(read_fasta(&b">a x->y\nPEPK\n>b\nAAK"[..], |_, _| ()).is_ok());
    }
}
