//! Receiving a search's body, within its researcher's share of memory.

use std::time::Duration;

use api::{MAX_SEARCH_BODY_BYTES, Problem, Refusal};
use axum::body::{Body, HttpBody};
use futures::StreamExt;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::fair_share::Claim;
use super::resource_shares::out_of_memory;

/// No deadline is longer, so a body that takes longer could never be answered.
const BODY_TIMEOUT: Duration = Duration::from_millis(api::MAX_DEADLINE_MS);
/// Beyond this, memory is claimed as bytes come, so that a promise of many holds little.
const FIRST_CLAIM_BYTES: usize = 1 << 20;
/// A researcher's large bodies leave this much of their share for their ordinary ones.
const SPARED_BYTES: usize = 24 << 20;

pub(super) async fn receive(body: Body, memory: &mut Claim) -> Result<Vec<u8>, Problem> {
    timeout(BODY_TIMEOUT, collect(body, memory)).await.map_err(too_slow)?
}

/// Reads a body and keeps nothing. A client that is still sending would not see a refusal, and would
/// need a new connection.
pub(super) async fn discard(body: Body) -> Result<(), Problem> {
    let (mut length, mut chunks) = (0, body.into_data_stream());
    let reading = async {
        while let Some(Ok(chunk)) = chunks.next().await {
            length += chunk.len();
            check_length(length)?;
        }
        Ok(())
    };
    timeout(BODY_TIMEOUT, reading).await.map_err(too_slow)?
}

fn too_slow(_: Elapsed) -> Problem {
    Problem::unavailable("the request took too long to arrive; resend it")
        .because(Refusal::SlowRequest)
}

async fn collect(body: Body, memory: &mut Claim) -> Result<Vec<u8>, Problem> {
    let announced = body.size_hint().exact().map(|bytes| bytes.try_into().unwrap_or(usize::MAX));
    let most = announced.unwrap_or(MAX_SEARCH_BODY_BYTES);
    check_length(most)?;
    let (mut bytes, mut chunks) = (Vec::new(), body.into_data_stream());
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|_| Problem::bad_request("the body was cut off; resend it"))?;
        let needed = bytes.len() + chunk.len();
        check_length(needed)?;
        if needed > bytes.capacity() {
            let capacity = (2 * bytes.capacity()).max(FIRST_CLAIM_BYTES).min(most).max(needed);
            claim(memory, capacity)?;
            bytes.reserve_exact(capacity - bytes.len());
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// The `deadline_ms` of a body that has not been parsed. It decides only how long that may wait.
pub(super) fn peek_deadline_ms(json: &[u8]) -> Option<i64> {
    const KEY: &[u8] = br#""deadline_ms""#;
    let value = json[memchr::memmem::find(json, KEY)? + KEY.len()..].trim_ascii_start();
    serde_json::Deserializer::from_slice(value.strip_prefix(b":")?).into_iter().next()?.ok()
}

pub(super) fn claim(memory: &mut Claim, bytes: usize) -> Result<(), Problem> {
    let spare = if bytes > FIRST_CLAIM_BYTES { SPARED_BYTES } else { 0 };
    memory.resize_sparing(bytes, spare).map_err(out_of_memory)
}

pub(super) fn check_length(bytes: usize) -> Result<(), Problem> {
    if bytes <= MAX_SEARCH_BODY_BYTES {
        return Ok(());
    }
    Err(Problem::too_large(format!(
        "a request may take {MAX_SEARCH_BODY_BYTES} bytes; send fewer spectra in each batch \
         (--batch-size)"
    )))
}

#[cfg(test)]
mod tests {
    use super::peek_deadline_ms;

    #[test]
    fn a_deadline_is_found_wherever_it_stands() {
        let bodies = [r#"{"deadline_ms":30,"k":1}"#, r#"{"spectra":[], "deadline_ms" : 40}"#, "{}"];
        assert_eq!(bodies.map(|it| peek_deadline_ms(it.as_bytes())), [Some(30), Some(40), None]);
    }
}
