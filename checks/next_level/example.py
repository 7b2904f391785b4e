"""A made-up next level: what CI upgrades to, and the worked example of docs/design/levels.md.

It has one change of each kind. In the code, NEXT_LEVEL stands for the level after today's, and THIS_FORMAT and NEXT_FORMAT for the directory's formats.
A real level edits the code in place. This one wraps it, so that it rests on a few names and on no line beside them.
"""
from .edits import after, at_end_of, beside, instead_of

# 1. The release speaks one more version, and still speaks the old ones.
VERSION = [
    instead_of("net", ["const SPOKEN", "newest: THIS_LEVEL"], "newest: NEXT_LEVEL"),
]

# 2. Other bytes on a link. The sender looks at the link's version, and the receiver understands both.
#    Every frame from a parent gets a new kind, and a preface with the new option of each request.
SEARCH_FRAMES = [
    after("search", ["pub use super::down_frames::{", "DownDecoder"], " as OldDecoder"),
    after("search", ["pub use super::down_frames::{", "DownEncoder"], " as OldEncoder"),
    beside("search", "pub use super::down_frames::{", """
        const PREFACED: u8 = 0xF0;

        #[derive(Default)]
        pub struct DownEncoder(OldEncoder, u16);
        #[derive(Default)]
        pub struct DownDecoder(OldDecoder);

        impl DownEncoder {
            pub fn of_version(version: u16) -> DownEncoder {
                DownEncoder(OldEncoder::of_version(version), version)
            }

            pub fn encode(&mut self, messages: &[crate::Down]) -> Vec<bytes::Bytes> {
                let mut parts = self.0.encode(messages);
                // An older link would lose the option. It never gets such a request: see step 4.
                if self.1 >= NEXT_LEVEL {
                    let options = Vec::from_iter(messages.iter().map(|message| match message {
                        crate::Down::Request(request) => request.params.from_deposit,
                        _ => None,
                    }));
                    parts.insert(0, postcard::to_extend(&options, vec![PREFACED]).unwrap().into());
                }
                parts
            }

            pub fn hear(&mut self, messages: &[crate::Up]) {
                self.0.hear(messages)
            }
        }

        impl DownDecoder {
            pub fn decode(&mut self, frame: &bytes::Bytes) -> Result<Vec<crate::Down>, WireError> {
                let Some(body) = frame.strip_prefix(&[PREFACED]) else { return self.0.decode(frame) };
                let (options, rest): (Vec<Option<u32>>, _) = postcard::take_from_bytes(body)?;
                let mut messages = self.0.decode(&frame.slice_ref(rest))?;
                for (message, option) in messages.iter_mut().zip(options) {
                    if let (crate::Down::Request(request), Some(_)) = (message, option) {
                        std::sync::Arc::make_mut(&mut request.params).from_deposit = option;
                    }
                }
                Ok(messages)
            }
        }"""),
]

# 3. A new message is a variant at the end of its type. Here a lab's nodes greet each other, if both know how.
PEER_MESSAGE = [
    at_end_of("lab", ["pub enum Message"], "Greeting(String),"),
    after("lab", ["impl PeerLink", "fn new", "connection.split(", ";"], """
        if sender.version() >= NEXT_LEVEL {
            sender.send_or_close(Message::Greeting(own.name.clone()).encode());
        }"""),
    instead_of("lab", ["Message::Working =>"], "Message::Greeting(_) | Message::Working =>"),
]

# 4. A new option: `"from_deposit": N` searches only the deposits from number N on, at every lab.
#    Naming it in `BatchParams::level` does the rest. Gateways refuse it below that level, and leaves list older labs as `outdated`.
OPTION = [
    at_end_of("api", ["pub struct SearchRequest"], """
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub from_deposit: Option<u32>,"""),
    after("client", ["fn repeat_as(&self", "either(", "SearchRequest {"], "from_deposit: given.from_deposit,"),
    at_end_of("search", ["pub struct Selection"], "pub from_deposit: Option<u32>,"),
    after("node", ["fn take(request: &mut SearchRequest)", "{", "Selection {"], "from_deposit: request.from_deposit,"),
    at_end_of("search", ["pub struct BatchParams"], "#[serde(skip)] pub from_deposit: Option<u32>,"),
    after("search", ["fn are_alike", "let BatchParams {"], "from_deposit: _,"),
    instead_of("node", ["check_level(&params"], """
        let params = BatchParams { from_deposit: selection.from_deposit, ..params };
        check_level(&params"""),
    after("search", ["pub fn level(&self) -> Option<u16> {"], "if self.from_deposit.is_some() { return Some(NEXT_LEVEL); }"),
    after("search", ["impl LeafLink", "Down::Request(mut request) => {"], """
        if let Some(first) = request.params.from_deposit {
            for target in &mut request.targets {
                target.pin.after = target.pin.after.max(first.saturating_sub(1));
            }
        }"""),
]

# 5. A new command of the directory: `admin announce TEXT`. Naming it in `Command::level` has the leader refuse it below that level.
COMMAND = [
    at_end_of("directory", ["pub enum Command"], "Announce(String),"),
    after("directory", ["impl Command {", "fn level", "match self {"], "Command::Announce(_) => NEXT_LEVEL,"),
    after("directory", ["impl Command {", "fn validate", "match self {"], "Command::Announce(text) => check_name(text),"),
    after("directory", ["Display for Command", "match self {"], """Command::Announce(text) => write!(out, "announce {text}"),"""),
    at_end_of("directory", ["Serialize, Deserialize)]\npub struct State"], "#[serde(skip)] pub(crate) announcement: String,"),
    after("directory", ["fn decide(&mut self, command: Command)", "match command {"], "Command::Announce(text) => self.announcement = text,"),
    at_end_of("directory", ["pub enum Request"], "Announcement,"),
    at_end_of("directory", ["pub enum Reply"], "Announcement(String),"),
    after("directory", ["fn carry_out", "match request {"], """
        Request::Announcement => {
            self.catch_up().await?;
            Ok(Reply::Announcement(self.machine.read().state.announcement.clone()))
        }"""),
    beside("directory", "pub struct DirectoryClient", """
        impl DirectoryClient {
            pub async fn announce(&self, text: Option<String>) -> Result<String, DirectoryError> {
                if let Some(text) = text {
                    self.call(Request::Administer(crate::Command::Announce(text))).await?;
                }
                match self.call(Request::Announcement).await? {
                    Reply::Announcement(text) => Ok(text),
                    _ => Err(out_of_turn()),
                }
            }
        }"""),
    after("cli", ["RaiseLevel(raise_level::RaiseLevel),"], "Announce { text: Option<String> },"),
    instead_of("cli", ["Task::RaiseLevel(raise) =>"], """
        Task::Announce { text } => println!("{}", folder()?.directory().await?.announce(text).await?),
        Task::RaiseLevel(raise) =>"""),
]

# 6. A new format is read at once, and written only from its level on. A snapshot goes by the level of its state, and any other file by `in_force`.
FORMAT = [
    instead_of("directory", ["pub const VERSION: u32 = THIS_FORMAT"], "pub const VERSION: u32 = NEXT_FORMAT"),
    instead_of("directory", ["pub fn header()", "VERSION"], "THIS_FORMAT"),
    beside("directory", "pub fn header()", """
        pub fn header_at(level: u16) -> Vec<u8> {
            header_of(if level >= NEXT_LEVEL { NEXT_FORMAT } else { THIS_FORMAT })
        }"""),
    instead_of("directory", ["fn write_until_saved", "file::header()"], "file::header_at(self.endpoint.level().in_force())"),
    instead_of("directory", ["pub struct Applied", "fn encode("], "fn encode_earlier_records("),
    instead_of("directory", ["pub struct Applied", "fn decode("], "fn decode_earlier_records("),
    beside("directory", "pub struct Applied", """
        fn encode(applied: &Applied) -> Vec<u8> {
            let (mut bytes, level) = (encode_earlier_records(applied), applied.state.level());
            if level >= NEXT_LEVEL {
                bytes.splice(..file::header().len(), file::header_at(level));
                file::push_record(&mut bytes, &applied.state.announcement);
            }
            bytes
        }

        fn decode(bytes: &[u8]) -> io::Result<Result<Applied, &[u8]>> {
            let mut applied = match decode_earlier_records(bytes)? {
                Ok(applied) => applied,
                unread => return Ok(unread),
            };
            if let (NEXT_FORMAT.., mut records) = file::body(bytes)? {
                // It is the last record, however many the earlier levels have.
                let mut last = records;
                while !records.is_empty() {
                    last = records;
                    let Some(()) = file::take_record(&mut records) else { return Ok(Err(last)) };
                }
                let Some(announcement) = file::take_record(&mut last) else { return Ok(Err(last)) };
                applied.state.announcement = announcement;
            }
            Ok(Ok(applied))
        }"""),
]

EDITS = VERSION + SEARCH_FRAMES + PEER_MESSAGE + OPTION + COMMAND + FORMAT
