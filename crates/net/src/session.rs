//! One connection's TLS state, until its handshake and its greetings are over. It owns no socket.

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};

use crate::identity::MESH_HOST;
use crate::records::{Inbox, KeySchedule, RECORD, RECORD_OVERHEAD, Records};
use crate::tls::Tls;
use crate::{Identity, NetError, Result};

/// The free bytes that [`Session::open`] needs in front of what was read.
pub(crate) const HEADROOM: usize = 20 * 1024;
/// Handshake messages waiting for a peer that does not read them.
const MAX_CONTROL: usize = 32 * 1024;

pub(crate) struct Session {
    side: Side,
    /// The start of a record whose end has not arrived. Never longer than [`HEADROOM`].
    incomplete: Vec<u8>,
    /// TLS's own messages, which must be written before any record sealed later.
    control: Vec<u8>,
}

enum Side {
    Dialer(Box<UnbufferedClientConnection>),
    Acceptor(Box<UnbufferedServerConnection>),
}

/// Plaintext to seal, and where its records go.
struct Sealing<'a> {
    plaintext: &'a [u8],
    records: &'a mut [u8],
    written: usize,
}

type Deliver<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

impl Session {
    pub fn dialer(tls: &Tls) -> Result<Self> {
        let host = ServerName::try_from(MESH_HOST).expect("the mesh's host name is valid");
        let connection = UnbufferedClientConnection::new(tls.client.clone(), host)?;
        let mut session = Self::new(Side::Dialer(Box::new(connection)));
        session.side.advance(&mut [], &mut session.control, &mut |_| Ok(()), None)?;
        Ok(session)
    }

    pub fn acceptor(tls: &Tls) -> Result<Self> {
        let connection = UnbufferedServerConnection::new(tls.server.clone())?;
        Ok(Self::new(Side::Acceptor(Box::new(connection))))
    }

    fn new(side: Side) -> Self {
        Self { side, incomplete: Vec::new(), control: Vec::new() }
    }

    pub fn is_handshaking(&self) -> bool {
        self.side.common().is_handshaking()
    }

    pub fn peer(&self) -> Result<Identity> {
        Identity::from_der(self.peer_certificate()?)
    }

    pub fn peer_certificate(&self) -> Result<&[u8]> {
        let certificate = self.side.common().peer_certificates().and_then(<[_]>::first);
        Ok(certificate.ok_or(NetError::Protocol("it showed no certificate"))?)
    }

    /// Hands the connection over, with what has arrived: `plaintext`, and the start of a record.
    pub fn into_records(self, plaintext: &[u8]) -> Result<(Records, Inbox)> {
        if !self.control.is_empty() {
            return Err(NetError::Protocol("it asked for new keys before it had greeted"));
        }
        let records = match self.side {
            Side::Dialer(tls) => {
                let (secrets, rest) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, KeySchedule::Dialer(Box::new(rest)))?
            }
            Side::Acceptor(tls) => {
                let (secrets, rest) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, KeySchedule::Acceptor(Box::new(rest)))?
            }
        };
        let bytes = plaintext.iter().chain(&self.incomplete).collect();
        Ok((records, Inbox { bytes, opened: plaintext.len() }))
    }

    pub fn take_control(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.control)
    }

    /// Decrypts `buffer[HEADROOM..]` in place, and delivers the plaintext of each whole record.
    pub fn open(&mut self, buffer: &mut [u8], deliver: Deliver<'_>) -> Result<()> {
        let records = &mut buffer[HEADROOM - self.incomplete.len()..];
        records[..self.incomplete.len()].copy_from_slice(&self.incomplete);
        let used = self.side.advance(records, &mut self.control, deliver, None)?;
        if records.len() - used > HEADROOM || self.control.len() > MAX_CONTROL {
            return Err(NetError::Protocol("its TLS messages are too large"));
        }
        self.incomplete.clear();
        self.incomplete.extend_from_slice(&records[used..]);
        Ok(())
    }

    /// The room that [`Session::seal`] needs for so much plaintext.
    pub const fn sealed_size(plaintext: usize) -> usize {
        plaintext + (plaintext / RECORD + 1) * RECORD_OVERHEAD + MAX_CONTROL + 256
    }

    /// Encrypts `plaintext` into `records`, and returns how many bytes that took.
    pub fn seal(&mut self, plaintext: &[u8], records: &mut [u8]) -> Result<usize> {
        let mut sealing = Sealing { plaintext, records, written: 0 };
        let unexpected = &mut |_: &[u8]| Err(NetError::Protocol("a record was left unread"));
        // rustls keeps offsets into a half-received handshake message, so it must see those bytes.
        let used = self.side.advance(
            &mut self.incomplete,
            &mut self.control,
            unexpected,
            Some(&mut sealing),
        )?;
        self.incomplete.drain(..used);
        if sealing.written == 0 { Err(NetError::Closed) } else { Ok(sealing.written) }
    }
}

impl Side {
    fn common(&self) -> &rustls::CommonState {
        match self {
            Self::Dialer(connection) => connection,
            Self::Acceptor(connection) => connection,
        }
    }

    /// Runs rustls until it needs more input, and returns how much of `records` it has used up.
    fn advance(
        &mut self,
        records: &mut [u8],
        control: &mut Vec<u8>,
        deliver: Deliver<'_>,
        mut sealing: Option<&mut Sealing<'_>>,
    ) -> Result<usize> {
        let mut used = 0;
        loop {
            let (rest, sealing) = (&mut records[used..], sealing.as_deref_mut());
            let (discard, more) = match self {
                Self::Dialer(tls) => {
                    step(tls.process_tls_records(rest), control, deliver, sealing)?
                }
                Self::Acceptor(tls) => {
                    step(tls.process_tls_records(rest), control, deliver, sealing)?
                }
            };
            used += discard;
            if !more {
                return Ok(used);
            }
        }
    }
}

/// Does what one state asks for. Returns the input used up, and whether another state follows.
fn step<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    control: &mut Vec<u8>,
    deliver: Deliver<'_>,
    sealing: Option<&mut Sealing<'_>>,
) -> Result<(usize, bool)> {
    let mut discard = status.discard;
    match status.state? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                let record = record?;
                discard += record.discard;
                deliver(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(mut message) => {
            if let Err(EncodeError::InsufficientSize(size)) = message.encode(&mut []) {
                let start = control.len();
                control.resize(start + size.required_size, 0);
                message.encode(&mut control[start..]).map_err(|_| NetError::Closed)?;
            }
        }
        ConnectionState::TransmitTlsData(transmit) => transmit.done(),
        ConnectionState::WriteTraffic(mut traffic) => {
            if let Some(Sealing { plaintext, records, written }) = sealing {
                let (front, rest) =
                    records.split_at_mut_checked(control.len()).ok_or(NetError::Closed)?;
                front.copy_from_slice(&std::mem::take(control));
                *written =
                    front.len() + traffic.encrypt(plaintext, rest).map_err(|_| NetError::Closed)?;
            }
            return Ok((discard, false));
        }
        ConnectionState::BlockedHandshake => return Ok((discard, false)),
        _ => return Err(NetError::Closed),
    }
    Ok((discard, true))
}
