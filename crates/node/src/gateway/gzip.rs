//! Bodies and answers in gzip, for the clients that choose it.

use std::borrow::Cow;
use std::io::{Read, Write};

use api::Problem;
use axum::http::{HeaderMap, StatusCode, header};
use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;

/// An answer of this size leaves with a connection's first packets, so gzip would save no time.
pub(super) const SMALL_ANSWER_BYTES: usize = 8 << 10;
/// Packing a larger answer would hold up the other batches on its thread.
const LARGE_ANSWER_BYTES: usize = 2 << 20;
/// No deflate stream grows by more.
const MOST_GROWTH: usize = 1032;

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
        let is_gzip = |coding: &str| coding.trim().eq_ignore_ascii_case("gzip");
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
    let (mut decoder, mut plain) = (GzDecoder::new(body), vec![0; length]);
    // The read beyond the end checks the sum.
    match decoder.read_exact(&mut plain).and_then(|()| decoder.read(&mut [0])) {
        Ok(0) if decoder.get_ref().is_empty() => Ok(plain.into()),
        _ => Err(damaged()),
    }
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
