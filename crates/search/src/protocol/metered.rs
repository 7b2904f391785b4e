//! A decoder's input, with a limit on the bytes that become fields.
//!
//! A field of one byte can take many in memory: an empty list takes 24. Hits and bins are taken as
//! runs of bytes, which do not grow, and so are not counted.

use postcard::de_flavors::Flavor;
use postcard::{Deserializer, Error, Result};
use serde::de::DeserializeOwned;

pub(super) struct Metered<'a> {
    pub rest: &'a [u8],
    pub field_bytes_left: usize,
}

impl Metered<'_> {
    pub fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        T::deserialize(&mut Deserializer::from_flavor(self))
    }

    pub fn take_unmetered<T: DeserializeOwned>(&mut self) -> Result<T> {
        let value;
        (value, self.rest) = postcard::take_from_bytes(self.rest)?;
        Ok(value)
    }
}

impl<'a, 'frame: 'a> Flavor<'a> for &'a mut Metered<'frame> {
    type Remainder = ();
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> Result<u8> {
        self.field_bytes_left =
            self.field_bytes_left.checked_sub(1).ok_or(Error::DeserializeBadEncoding)?;
        self.rest.split_off_first().copied().ok_or(Error::DeserializeUnexpectedEnd)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.rest.len().min(self.field_bytes_left))
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..count).ok_or(Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> Result<()> {
        Ok(())
    }
}
