//! A stream of XML elements, with the bounds and the end-of-file check that quick-xml leaves to its caller.

use std::borrow::Cow;
use std::io::{self, BufReader, Read};
use std::str::FromStr;

use quick_xml::events::{BytesEnd, BytesStart, Event};
use quick_xml::{Error, Reader, XmlVersion};

use crate::expansion::Expansion;
use crate::input::Input;
use crate::lines::Lines;
use crate::problem::Fault;
use crate::text::excerpt;
use crate::transcoding::Transcoded;

/// One tag or run of text. The longest in a real file is a profile scan's or a chromatogram's array.
const MAX_EVENT_BYTES: usize = 64 << 20;
/// With the length of a name, this bounds the parser's stack of open elements.
const MAX_DEPTH: usize = 64;
const MAX_NAME_BYTES: usize = 256;

pub(crate) struct Elements<'a> {
    reader: Reader<BufReader<Tracked<'a>>>,
    pub expansion: Expansion,
    buffer: Vec<u8>,
    depth: usize,
    /// Of the last document, where several were joined.
    has_root: bool,
}

pub(crate) enum Step<'a> {
    Open(Element<'a>),
    Text(Cow<'a, str>),
    Close(Closing<'a>),
    Other,
    /// The clean end of the document.
    End,
}

pub(crate) struct Element<'a>(BytesStart<'a>);
pub(crate) struct Closing<'a>(BytesEnd<'a>);

impl<'a> Elements<'a> {
    pub fn new(lines: Lines<'a>) -> Self {
        let (expansion, input) = (lines.expansion.clone(), lines.into_input());
        let rationed = Rationed { input, allowance: MAX_EVENT_BYTES, ended: false };
        // The parser insists on UTF-8, but many files are Latin-1.
        let text = Tracked { text: Transcoded::new(rationed), offset: 0, last_end_tag: 0 };
        let mut reader = Reader::from_reader(BufReader::with_capacity(128 << 10, text));
        reader.config_mut().expand_empty_elements = true;
        // Some converters leave the `&` of a file's path unescaped.
        reader.config_mut().allow_dangling_amp = true;
        Self { reader, expansion, buffer: Vec::new(), depth: 0, has_root: false }
    }

    pub fn next(&mut self) -> Result<Step<'_>, Fault> {
        self.expansion.check_decoded()?;
        self.buffer.clear();
        self.reader.get_mut().get_mut().text.input.allowance = MAX_EVENT_BYTES;
        match self.reader.read_event_into(&mut self.buffer) {
            Ok(Event::Start(start)) => {
                self.depth += 1;
                self.has_root = true;
                if self.depth > MAX_DEPTH || start.name().into_inner().len() > MAX_NAME_BYTES {
                    return Err(Fault::Xml(
                        "elements are nested too deep, or named too long".into(),
                    ));
                }
                Ok(Step::Open(Element(start)))
            }
            Ok(Event::End(end)) => {
                self.depth = self.depth.saturating_sub(1);
                Ok(Step::Close(Closing(end)))
            }
            Ok(Event::Decl(_)) if self.depth == 0 => {
                self.has_root = false;
                Ok(Step::Other)
            }
            Ok(Event::Text(text)) if self.depth == 0 && self.has_root && !is_blank(&text) => {
                Err(Fault::Xml("there is other text after the end of the document".into()))
            }
            Ok(Event::Text(text)) => Ok(Step::Text(text.into_inner())),
            Ok(Event::CData(text)) => Ok(Step::Text(text.into_inner())),
            Ok(Event::Eof) if self.depth == 0 && self.has_root => Ok(Step::End),
            Ok(Event::Eof) => Err(Fault::CutOff),
            Ok(_) => Ok(Step::Other),
            Err(Error::Io(error)) => Err(Fault::from_io(&error)),
            Err(Error::Syntax(_)) if is_cut_off(&self.reader) => Err(Fault::CutOff),
            Err(error) => {
                let offset = self.reader.error_position();
                Err(Fault::Xml(format!("{} (near byte {offset})", excerpt(error.to_string()))))
            }
        }
    }
}

fn is_blank(text: &str) -> bool {
    text.chars().all(|letter| letter.is_whitespace() || letter == '\u{feff}')
}

/// A tag with an unbalanced quote runs to the end of the file too, but over other elements.
fn is_cut_off(reader: &Reader<BufReader<Tracked<'_>>>) -> bool {
    let Tracked { text, last_end_tag, .. } = reader.get_ref().get_ref();
    let has_run_away = *last_end_tag > reader.error_position();
    text.input.ended && !has_run_away
}

impl Element<'_> {
    pub fn name(&self) -> &str {
        self.0.local_name().into_inner()
    }

    pub fn attribute(&self, name: &str) -> Result<Option<Cow<'_, str>>, Fault> {
        let found = self.0.try_get_attribute(name);
        let found = found.map_err(|error| Fault::Xml(format!("in <{}>: {error}", self.name())))?;
        Ok(found
            .map(|found| found.normalized_value(XmlVersion::Implicit1_0).unwrap_or(found.value)))
    }

    /// An attribute, which is empty if it is missing.
    pub fn text(&self, name: &str) -> Result<Cow<'_, str>, Fault> {
        Ok(self.attribute(name)?.unwrap_or_default())
    }

    /// An attribute that a format has renamed between its versions.
    pub fn either(&self, name: &str, old_name: &str) -> Result<Cow<'_, str>, Fault> {
        self.attribute(name)?.map_or_else(|| self.text(old_name), Ok)
    }

    /// `None` if the attribute is missing or malformed.
    pub fn number<T: FromStr>(&self, name: &str) -> Result<Option<T>, Fault> {
        Ok(self.text(name)?.trim().parse().ok())
    }

    pub fn flag(&self, name: &str) -> Result<Option<bool>, Fault> {
        Ok(match &*self.text(name)? {
            "1" | "true" | "True" | "Y" => Some(true),
            "0" | "false" | "False" | "N" => Some(false),
            _ => None,
        })
    }

    /// A `cvParam`'s accession and value.
    pub fn parameter(&self) -> Result<(Cow<'_, str>, Cow<'_, str>), Fault> {
        let accession = self.attribute("accession")?.unwrap_or_default();
        Ok((accession, self.attribute("value")?.unwrap_or_default()))
    }
}

impl Closing<'_> {
    pub fn name(&self) -> &str {
        self.0.local_name().into_inner()
    }
}

/// Notes where the last `</` is, counting bytes as the parser does.
struct Tracked<'a> {
    text: Transcoded<Rationed<'a>>,
    offset: u64,
    last_end_tag: u64,
}

impl Read for Tracked<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.text.read(buffer)?;
        let mut text = &buffer[..count];
        // The parser does not count a byte order mark.
        if self.offset == 0 {
            text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
        }
        if let Some(place) = memchr::memmem::rfind(text, b"</") {
            self.last_end_tag = self.offset + place as u64;
        }
        self.offset += text.len() as u64;
        Ok(count)
    }
}

/// Gives the parser only so many bytes for each event.
struct Rationed<'a> {
    input: Input<'a>,
    allowance: usize,
    ended: bool,
}

impl Read for Rationed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.ended = count == 0;
        self.allowance = self.allowance.checked_sub(count).ok_or_else(|| {
            let excess = format!("there is an XML element of over {} MiB", MAX_EVENT_BYTES >> 20);
            io::Error::other(Fault::Excess(excess))
        })?;
        if buffer[..count].contains(&0) {
            return Err(io::Error::other(Fault::ZeroBytes));
        }
        Ok(count)
    }
}
