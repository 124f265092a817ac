//! Decodes a peer's message without letting it grow much larger than it came.
//!
//! Three bytes encode an empty page, which takes 48 in memory. A long honest message is nearly all
//! byte strings, so the limit is on the bytes outside them.

use postcard::de_flavors::{Flavor, Slice};
use postcard::{Deserializer, Error, Result};
use serde::de::DeserializeOwned;

const MAX_STRUCTURE_BYTES: usize = 16 << 20;

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let counted = Counted { slice: Slice::new(bytes), left: MAX_STRUCTURE_BYTES };
    let mut deserializer = Deserializer::from_flavor(counted);
    let value = T::deserialize(&mut deserializer).ok()?;
    deserializer.finalize().ok()?.is_empty().then_some(value)
}

struct Counted<'a> {
    slice: Slice<'a>,
    left: usize,
}

impl<'a> Flavor<'a> for Counted<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> Result<u8> {
        self.left = self.left.checked_sub(1).ok_or(Error::DeserializeBadEncoding)?;
        self.slice.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.slice.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> Result<&'a [u8]> {
        self.slice.try_take_n(count)
    }

    fn finalize(self) -> Result<&'a [u8]> {
        self.slice.finalize()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use inquest_roster::encode;

    use super::*;

    #[test]
    fn a_long_string_passes_and_as_many_small_items_do_not() {
        let long = Bytes::from(vec![0; MAX_STRUCTURE_BYTES + 1]);
        let encoded = encode(&long);
        assert_eq!(decode(&encoded), Some(long));
        assert_eq!(decode::<Vec<bool>>(&encoded), None);
    }
}
