//! From a TCP socket to a known peer: the TLS handshake, then one greeting each way.
//!
//! A greeting is a [wire version](crate::versions) and its body's length, both little-endian `u16`,
//! then the body. It is read before a version is agreed, so a body may only gain bytes at its end.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::session::{HEADROOM, Session};
use crate::wan::Site;
use crate::{NetError, Result, Service, WireVersions};

const READ_SIZE: usize = 4096;

impl WireVersions {
    /// The highest version that this node has in common with one whose newest is `theirs`, as far
    /// as this node can tell. The other may find it too old.
    pub(crate) fn agree_with(self, theirs: u16) -> Result<u16> {
        match theirs < self.oldest {
            true => Err(NetError::Version { ours: self, theirs }),
            false => Ok(theirs.min(self.newest)),
        }
    }

    /// The dialer's check of the acceptor's choice.
    pub(crate) fn accept(self, chosen: u16) -> Result<u16> {
        match (self.oldest..=self.newest).contains(&chosen) {
            true => Ok(chosen),
            false => Err(NetError::Version { ours: self, theirs: chosen }),
        }
    }
}

/// The dialer's greeting.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub service: Service,
    /// Where the dialer is on the simulated WAN, if it is on one.
    pub(crate) site: Option<Site>,
}

/// The acceptor's greeting: why it refuses, if it does.
pub type Welcome = std::result::Result<(), String>;

/// A socket on which TLS has been set up.
pub(crate) struct Secured {
    pub socket: TcpStream,
    pub session: Session,
    /// Decrypted and not yet used: frames can follow close behind a greeting.
    pub plaintext: Vec<u8>,
}

impl Secured {
    pub async fn establish(socket: TcpStream, session: Session) -> Result<Self> {
        let mut secured = Self { socket, session, plaintext: Vec::new() };
        loop {
            secured.socket.write_all(&secured.session.take_control()).await?;
            if !secured.session.is_handshaking() {
                return Ok(secured);
            }
            secured.read_more().await?;
        }
    }

    pub async fn greet(&mut self, version: u16, greeting: &impl Serialize) -> Result<()> {
        let body = postcard::to_stdvec(greeting).expect("greetings are plain data");
        let length =
            u16::try_from(body.len()).map_err(|_| NetError::Protocol("a long greeting"))?;
        let message = [&version.to_le_bytes()[..], &length.to_le_bytes(), &body].concat();
        let mut records = vec![0; Session::sealed_size(message.len())];
        let size = self.session.seal(&message, &mut records)?;
        Ok(self.socket.write_all(&records[..size]).await?)
    }

    /// `agree` turns the greeting's version into the link's.
    pub async fn greeting<T: DeserializeOwned>(
        &mut self,
        agree: impl Fn(u16) -> Result<u16>,
    ) -> Result<(u16, T)> {
        loop {
            if let Some((version, greeting, size)) = parse_greeting(&self.plaintext, &agree)? {
                self.plaintext.drain(..size);
                return Ok((version, greeting));
            }
            self.read_more().await?;
        }
    }

    async fn read_more(&mut self) -> Result<()> {
        self.socket.readable().await?;
        let mut buffer = vec![0; HEADROOM + READ_SIZE];
        let size = self.socket.read(&mut buffer[HEADROOM..]).await?;
        if size == 0 {
            return Err(NetError::Refused(
                "the peer closed the connection; check that both certificates are current and \
                 from one authority"
                    .into(),
            ));
        }
        self.session.open(&mut buffer[..HEADROOM + size], &mut |plaintext| {
            self.plaintext.extend_from_slice(plaintext);
            Ok(())
        })
    }
}

/// The version, the greeting at the start of `bytes` and its size, once all of it is there.
pub(crate) fn parse_greeting<T: DeserializeOwned>(
    bytes: &[u8],
    agree: impl Fn(u16) -> Result<u16>,
) -> Result<Option<(u16, T, usize)>> {
    let Some((&[v0, v1, l0, l1], rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let version = agree(u16::from_le_bytes([v0, v1]))?;
    let Some(body) = rest.get(..usize::from(u16::from_le_bytes([l0, l1]))) else { return Ok(None) };
    let greeting =
        postcard::from_bytes(body).map_err(|_| NetError::Protocol("a malformed greeting"))?;
    Ok(Some((version, greeting, 4 + body.len())))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn another_wire_version_is_named() {
        let agree = |theirs| WireVersions::SPOKEN.agree_with(theirs);
        let error = parse_greeting::<Hello>(&[9, 0, 0, 0], agree).err().unwrap();
        assert!(matches!(error, NetError::Version { ours: WireVersions::SPOKEN, theirs: 9 }));
    }

    #[test]
    fn what_a_later_release_adds_to_a_greeting_is_passed_over() {
        let read = parse_greeting::<Hello>(&[99, 0, 4, 0, 0, 0, 7, 7, 1], Ok).unwrap();
        assert!(matches!(read, Some((99, Hello { site: None, .. }, 8))));
    }

    proptest! {
        #[test]
        fn any_greeting_is_parsed_or_refused(body in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..64)) {
            let header = [WireVersions::SPOKEN.newest.to_le_bytes(), (body.len() as u16).to_le_bytes()].concat();
            let bytes = [header, body].concat();
            prop_assert!(!matches!(parse_greeting::<Hello>(&bytes, Ok), Ok(None)));
            prop_assert!(!matches!(parse_greeting::<Welcome>(&bytes, Ok), Ok(None)));
        }
    }
}
