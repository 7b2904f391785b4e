//! Reading a FASTA file.

use std::io::{self, BufRead};

/// How a translation marks a stop codon.
pub(crate) const STOP: u8 = b'*';
const LETTERS_QUOTED: usize = 80;
const BLOCK: usize = 10;

/// Gives each header, and the residues in capitals with their stops.
pub(crate) fn read_fasta(fasta: impl BufRead, mut take: impl FnMut(&str, &[u8])) -> io::Result<()> {
    let not_fasta = || io::Error::other("it is not a FASTA file, which starts with >");
    let (mut header, mut residues) = (None::<String>, Vec::new());
    let (mut has_residues, mut is_after_dot) = (false, false);
    let mut take = |header: &str, residues: &[u8]| {
        has_residues |= residues.iter().any(|&it| it != STOP);
        take(header, residues);
    };
    for (line, number) in fasta.split(b'\n').zip(1_u64..) {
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
                    is_after_dot = false;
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
                words if is_prose(words) => {
                    let text = String::from_utf8_lossy(words);
                    let quoted = String::from_iter(text.chars().take(LETTERS_QUOTED));
                    return Err(io::Error::other(format!(
                        "line {number} is neither a header nor residues: {quoted:?}. If a download \
                         broke off, get the file again. If a header has two lines, join them"
                    )));
                }
                letters => {
                    for &letter in letters {
                        if letter.is_ascii_alphabetic() || letter == STOP {
                            if is_after_dot && letter != STOP {
                                return Err(unclear_dot(number));
                            }
                            is_after_dot = false;
                            residues.push(letter.to_ascii_uppercase());
                        } else if letter == b'.' {
                            // At the end of a chain, a stop and a gap give the same peptides.
                            is_after_dot = residues.last().is_some_and(|&it| it != STOP);
                        }
                    }
                }
            }
        }
    }
    take(&header.ok_or_else(not_fasta)?, &residues);
    has_residues.then_some(()).ok_or_else(|| io::Error::other("it has headers, but no residues"))
}

fn unclear_dot(line: u64) -> io::Error {
    io::Error::other(format!(
        "the residues of line {line} go on after a dot, which may be a stop, as gffread writes it, or \
         a gap, as in an alignment. Write each stop as * and each gap as -, for example with \
         sed '/^>/!s/[.]/*/g' or sed '/^>/!s/[.]/-/g'"
    ))
}

/// Whether a line is a message or the rest of a header. Residues may be in either case, and have
/// stops, gaps, numbers, and spaces between blocks of ten, as in GenBank.
fn is_prose(line: &[u8]) -> bool {
    if line.iter().all(u8::is_ascii_uppercase) {
        return false;
    }
    let words = line.split(u8::is_ascii_whitespace);
    let letters =
        words.map(|it| it.iter().filter(|it| it.is_ascii_alphabetic() || b"*.-".contains(it)));
    let lengths = Vec::from_iter(letters.map(Iterator::count).filter(|&it| it > 0));
    let are_blocks = lengths
        .split_last()
        .is_none_or(|(last, rest)| rest.iter().all(|&it| it == BLOCK && it >= *last));
    line.iter().any(|it| b"=:|<{}[]!\"".contains(it))
        || !are_blocks && line.iter().any(u8::is_ascii_lowercase)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn residues_of(lines: &str) -> io::Result<String> {
        let mut all = String::new();
        read_fasta(format!(">a\n{lines}").as_bytes(), |_, it| all += str::from_utf8(it).unwrap())?;
        Ok(all)
    }

    #[test]
    fn a_dot_is_refused_where_a_stop_and_a_gap_differ() {
        for unclear in ["PEPK.AAK", "PEP....KAAK", "PEPK.\nAAK"] {
            assert!(residues_of(unclear).unwrap_err().to_string().contains("each gap as -"));
        }
        assert_eq!(residues_of("..PEPK.*.AAK.\n>b\nGG..").unwrap(), "PEPK*AAKGG");
    }

    #[test]
    fn words_among_the_residues_are_refused_and_blocks_are_not() {
        for words in [
            "Error encountered when streaming data. Please try again later.",
            "OS=Homo sapiens OX=9606",
            "Resource temporarily unavailable",
            "Gateway Timeout",
            "[Homo sapiens]",
            r#"{"error":"timeout"}"#,
        ] {
            let refusal = residues_of(&format!("PEPK\n\n{words}\n")).unwrap_err().to_string();
            assert!(refusal.starts_with("line 4 is neither"), "{refusal}");
        }
        for sound in [
            "  1 mkwvtfisll flfssaysrg vf\n//",
            "MKWVT FISLLFLF SSAYSRGVF 22",
            "MKWvtfISLL-FLFSSAYSRGVF",
        ] {
            assert_eq!(residues_of(sound).unwrap(), "MKWVTFISLLFLFSSAYSRGVF");
        }
    }

    #[test]
    fn a_header_inside_a_line_is_never_taken_for_residues() {
        let joined = read_fasta(&b">a x->y\nPEPK>b\nAAK\n"[..], |_, _| ());
        assert!(joined.unwrap_err().to_string().contains("line break"));
        assert!(read_fasta(&b">a x->y\nPEPK\n>b\nAAK"[..], |_, _| ()).is_ok());
    }
}
