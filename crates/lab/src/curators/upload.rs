//! A request's body, taken to disk and hashed before anything reads it.
//!
//! So a slow client holds neither a thread nor a turn at parsing, and the digest is known first: it
//! decides whether the file is new, a retry, or the restoration of a lost deposit. The HTTP server
//! ends a body that only trickles.

use std::sync::Arc;

use api::Problem;
use axum::body::{Body, BodyDataStream};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use futures::StreamExt;
use futures::stream::Fuse;
use library::{Digest, TempFile};

use super::error::DepositError;
use crate::storage::{MAX_DEPOSIT_BYTES, Storage};

/// Each write wakes two threads, so the writes of a long upload grow.
const FIRST_WRITE_BYTES: u64 = 256 << 10;
const MAX_WRITE_BYTES: u64 = 2 << 20;

pub struct Received {
    pub digest: Digest,
    pub file: TempFile,
}

/// A form has a random boundary, so the file in it would get another digest at every repeat.
pub fn refuse_form(headers: &HeaderMap) -> Result<(), Problem> {
    let kind = headers.get(CONTENT_TYPE).map(|it| it.as_bytes().to_ascii_lowercase());
    if kind.is_some_and(|it| it.starts_with(b"multipart/")) {
        let detail =
            "send the file itself as the body, and not a form: with curl, use --data-binary @FILE";
        return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail));
    }
    Ok(())
}

pub fn check_length(bytes: u64) -> Result<(), Problem> {
    if bytes <= MAX_DEPOSIT_BYTES {
        return Ok(());
    }
    let most = MAX_DEPOSIT_BYTES >> 30;
    Err(Problem::too_large(format!("a deposit may have at most {most} GiB; split the file")))
}

/// The body, of which some bytes may have been taken already.
pub struct Incoming {
    stream: Fuse<BodyDataStream>,
    taken: Vec<u8>,
}

impl Incoming {
    pub fn of(body: Body) -> Incoming {
        Incoming { stream: body.into_data_stream().fuse(), taken: Vec::new() }
    }
}

/// The `count` marks with which the body begins.
pub async fn receive_marks(
    storage: &Arc<Storage>,
    body: &mut Incoming,
    count: u32,
) -> Result<Option<TempFile>, Problem> {
    let length = u64::from(count) * size_of::<u64>() as u64;
    if length == 0 {
        return Ok(None);
    } else if count > api::MAX_MARKS {
        return Err(Problem::bad_request(format!("marks takes at most {}", api::MAX_MARKS)));
    }
    let file = receive(storage, body, length).await?.file;
    match file.written() == length {
        true => Ok(Some(file)),
        false => {
            Err(Problem::bad_request(format!("the body ends within its {count} marks of 8 bytes")))
        }
    }
}

/// The next bytes of the body, up to the `most`.
pub async fn receive(
    storage: &Arc<Storage>,
    body: &mut Incoming,
    most: u64,
) -> Result<Received, Problem> {
    let create = storage.blocking(|disk| disk.library.temp_file());
    let mut file = storage.unless_hung(0, create).await?.map_err(DepositError::from)?;
    let mut hasher = Box::new(blake3::Hasher::new());
    loop {
        let enough = (hasher.count() / 16).clamp(FIRST_WRITE_BYTES, MAX_WRITE_BYTES) as usize;
        let bytes = next_bytes(body, enough, most - hasher.count()).await?;
        let length = hasher.count() + bytes.len() as u64;
        check_length(length)?;
        let is_last = bytes.len() < enough;
        let write = storage.blocking(move |_| {
            file.append(&bytes)?;
            hasher.update(&bytes);
            Ok((file, hasher))
        });
        (file, hasher) =
            storage.unless_hung(length, write).await?.map_err(DepositError::Library)?;
        if is_last {
            return Ok(Received { digest: hasher.finalize().into(), file });
        }
    }
}

/// Enough bytes to be worth a write, or fewer at the body's end or the `most`.
async fn next_bytes(body: &mut Incoming, enough: usize, most: u64) -> Result<Vec<u8>, Problem> {
    let mut bytes = std::mem::take(&mut body.taken);
    bytes.reserve(enough + enough / 4);
    while bytes.len() < enough
        && let Some(chunk) = body.stream.next().await
    {
        bytes.extend_from_slice(&chunk.map_err(|error| {
            let detail = format!("the upload was interrupted ({error}); send the file again");
            Problem::new(StatusCode::REQUEST_TIMEOUT, detail)
        })?);
    }
    body.taken = bytes.split_off(most.min(bytes.len() as u64) as usize);
    Ok(bytes)
}
