//! Bodies and answers in gzip, for the clients that choose it.

use std::borrow::Cow;
use std::io::Write;

use api::Problem;
use axum::http::{HeaderMap, StatusCode, header};
use flate2::Compression;
use flate2::write::GzEncoder;
use zlib_rs::{Inflate, InflateFlush, Status};

/// An answer of this size leaves with a connection's first packets, so gzip would save no time.
pub(super) const SMALL_ANSWER_BYTES: usize = 8 << 10;
/// Packing a larger answer would hold up the other batches on its thread.
const LARGE_ANSWER_BYTES: usize = 2 << 20;
/// No deflate stream grows by more.
const MOST_GROWTH: usize = 1032;
/// A block's tables take as long as hundreds of bytes, and a body is charged by its length.
const BYTES_PER_BLOCK: usize = 256;
const FREE_BLOCKS: usize = 1024;
/// The largest window, and 16 more for gzip's header and trailer.
const GZIP_WINDOW_BITS: u8 = 31;

/// An extension of a request whose answer goes into a bundle. Only the whole of that is packed.
#[derive(Clone)]
pub(super) struct PackedLater;

#[derive(Clone, Copy, Default)]
pub(super) struct Gzip {
    is_in_body: bool,
    pub is_accepted: bool,
}

impl Gzip {
    pub fn of(headers: &HeaderMap) -> Result<Gzip, Problem> {
        let list = |name| {
            let lines = headers.get_all(name).iter();
            lines.flat_map(|line| line.to_str().unwrap_or("?").split(',')).map(str::trim)
        };
        let is_gzip = |coding: &str| {
            ["gzip", "x-gzip"].iter().any(|it| coding.trim().eq_ignore_ascii_case(it))
        };
        let mut codings = list(header::CONTENT_ENCODING)
            .filter(|coding| !coding.is_empty() && !coding.eq_ignore_ascii_case("identity"));
        let is_in_body = match (codings.next(), codings.next()) {
            (None, _) => false,
            (Some(coding), None) if is_gzip(coding) => true,
            _ => {
                let advice = "Content-Encoding can only be gzip; send the body so, or as it is";
                return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice));
            }
        };
        let is_accepted = list(header::ACCEPT_ENCODING).any(|choice| {
            let (coding, weight) = choice.split_once(';').unwrap_or((choice, ""));
            is_gzip(coding) && weight.split_once('=').is_none_or(|(_, q)| q.parse() != Ok(0.0))
        });
        Ok(Gzip { is_in_body, is_accepted })
    }

    /// How long a body in gzip says that it is, so that it can be refused before it is inflated.
    pub fn inflated_length(self, body: &[u8]) -> Result<Option<usize>, Problem> {
        if !self.is_in_body {
            return Ok(None);
        }
        let stated = body.last_chunk().map(|&trailer| u32::from_le_bytes(trailer) as usize);
        let is_gzip = body.starts_with(&[0x1f, 0x8b]);
        let possible = stated.filter(|&bytes| is_gzip && bytes / MOST_GROWTH <= body.len());
        possible.map(Some).ok_or_else(damaged)
    }
}

/// Never makes more than the `length` that the body has stated.
pub(super) fn inflate(body: &[u8], length: Option<usize>) -> Result<Cow<'_, [u8]>, Problem> {
    let Some(length) = length else { return Ok(body.into()) };
    // The spare byte shows a body that is longer than it says.
    let (mut stream, mut plain) = (Inflate::new(true, GZIP_WINDOW_BITS), vec![0; length + 1]);
    for _ in 0..FREE_BLOCKS + length / BYTES_PER_BLOCK {
        let (read, made) = (stream.total_in() as usize, stream.total_out() as usize);
        match stream.decompress(&body[read..], &mut plain[made..], InflateFlush::Block) {
            Ok(Status::Ok) => {}
            Ok(Status::StreamEnd)
                if [stream.total_in(), stream.total_out()]
                    == [body.len() as u64, length as u64] =>
            {
                plain.truncate(length);
                return Ok(plain.into());
            }
            _ => return Err(damaged()),
        }
    }
    Err(Problem::bad_request(format!(
        "the body's gzip has more than one block for every {BYTES_PER_BLOCK} bytes; pack it in one \
         piece, or leave out Content-Encoding"
    )))
}

pub(super) fn pack(json: &[u8]) -> Vec<u8> {
    let pack = || {
        let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
        packer.write_all(json).and_then(|()| packer.finish()).expect("it is written to memory")
    };
    if json.len() > LARGE_ANSWER_BYTES { tokio::task::block_in_place(pack) } else { pack() }
}

fn damaged() -> Problem {
    Problem::bad_request(
        "the body is not one whole gzip stream; pack it again, or leave out Content-Encoding",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_may_be_flushed_now_and_then_but_not_all_the_time() {
        let text = b"0123456789".repeat(10_000);
        let flushed_every = |bytes| {
            let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
            for piece in text.chunks(bytes) {
                packer.write_all(piece).and_then(|()| packer.flush()).unwrap();
            }
            inflate(&packer.finish().unwrap(), Some(text.len())).map(Cow::into_owned)
        };
        assert_eq!(flushed_every(1024).unwrap(), text);
        assert!(flushed_every(10).unwrap_err().detail.contains("more than one block"));
    }

    #[test]
    fn only_one_whole_stream_of_the_stated_length_is_taken() {
        let body = pack(b"{}");
        assert_eq!(*inflate(&body, Some(2)).unwrap(), *b"{}");
        assert!(inflate(&body, Some(1)).is_err() && inflate(&body.repeat(2), Some(2)).is_err());
        assert!(inflate(&body[..body.len() - 1], Some(2)).is_err());
    }
}
