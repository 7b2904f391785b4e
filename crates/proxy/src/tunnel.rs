//! HTTP CONNECT. The libraries' own tunnels do not tell a forbidden port from a dead host.

use std::io;

use http::StatusCode;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Proxy;

const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 100;

/// Each completes a sentence that begins with the [`Proxy`].
#[derive(Debug, thiserror::Error)]
pub enum TunnelError {
    #[error("asks for a password ({0}); give it as http://USER:PASSWORD@HOST:PORT")]
    NeedsPassword(u16),
    #[error(
        "does not accept the user and password ({0}); check them, and ask whether it allows Basic \
         authentication"
    )]
    WrongPassword(u16),
    #[error(
        "forbids this connection (403); ask its operator to allow the host and port, or list the \
         host in NO_PROXY if it is inside your network. Many proxies allow only port 443"
    )]
    Forbidden,
    #[error("could not connect there ({0})")]
    Failed(StatusCode),
    #[error("does not answer like an HTTP proxy")]
    Unintelligible,
    #[error("cannot be reached: {0}")]
    Unreachable(#[from] io::Error),
}

impl TunnelError {
    /// Whether it is the proxy's own decision, which waiting will not change.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::NeedsPassword(_) | Self::WrongPassword(_) | Self::Forbidden)
    }
}

impl Proxy {
    /// Turns a new connection to the proxy into one to `target`, whose name the proxy looks up.
    /// The target must wait to be spoken to, as in TLS.
    pub async fn tunnel(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
        target: &str,
    ) -> Result<(), TunnelError> {
        let mut request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n").into_bytes();
        if let Some(value) = &self.authorization {
            request.extend([b"Proxy-Authorization: ", value.as_bytes(), b"\r\n"].concat());
        }
        let last = concat!("User-Agent: spectramesh/", env!("CARGO_PKG_VERSION"), "\r\n\r\n");
        request.extend(last.as_bytes());
        socket.write_all(&request).await?;
        match read_status(socket).await? {
            status if status.is_success() => Ok(()),
            StatusCode::FORBIDDEN => Err(TunnelError::Forbidden),
            // Tinyproxy answers a wrong password with 401.
            status @ (StatusCode::PROXY_AUTHENTICATION_REQUIRED | StatusCode::UNAUTHORIZED) => {
                Err(match self.authorization {
                    Some(_) => TunnelError::WrongPassword(status.as_u16()),
                    None => TunnelError::NeedsPassword(status.as_u16()),
                })
            }
            status => Err(TunnelError::Failed(status)),
        }
    }
}

async fn read_status(socket: &mut (impl AsyncRead + Unpin)) -> Result<StatusCode, TunnelError> {
    let mut head = Vec::with_capacity(1024);
    while head.len() < MAX_HEAD_BYTES {
        if socket.read_buf(&mut head).await? == 0 {
            return Err(io::Error::other("it closed the connection without an answer").into());
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        if response.parse(&head).map_err(|_| TunnelError::Unintelligible)?.is_complete() {
            let status = response.code.and_then(|code| StatusCode::from_u16(code).ok());
            return status.ok_or(TunnelError::Unintelligible);
        }
    }
    Err(TunnelError::Unintelligible)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn outcome(answer: &str) -> String {
        let proxy = crate::tests::chosen("HTTPS_PROXY=p:1", "a:443").unwrap().unwrap();
        let (start, rest) = answer.as_bytes().split_at(answer.len() / 2);
        let mut socket = tokio::io::join(start.chain(rest), tokio::io::sink());
        format!("{:?}", proxy.tunnel(&mut socket, "a:443").await)
    }

    #[tokio::test]
    async fn each_answer_of_a_proxy_is_told_apart() {
        let endless = format!("HTTP/1.1 200 OK\r\nA: {}", "a".repeat(1 << 20));
        for (answer, expected) in [
            ("HTTP/1.0 200 Connection established\r\nProxy-agent: x\r\n\r\n", "Ok"),
            ("HTTP/1.1 403 Forbidden\r\nContent-Length: 2\r\n\r\nno", "Forbidden"),
            ("HTTP/1.1 407 Who\r\n\r\n", "NeedsPassword"),
            ("HTTP/1.0 401 Who\r\n\r\n", "NeedsPassword"),
            ("HTTP/1.1 503 Sorry\r\n\r\n", "Failed(503)"),
            ("SSH-2.0-OpenSSH\r\n", "Unintelligible"),
            (&endless, "Unintelligible"),
            ("HTTP/1.1 200 OK\r\n", "Unreachable"),
        ] {
            assert!(outcome(answer).await.contains(expected), "{expected}");
        }
    }
}
