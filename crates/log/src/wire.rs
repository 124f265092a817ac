//! Integers and byte strings inside pages. Every read gives None where the bytes run out.

/// Appends to a buffer.
pub trait Put {
    fn varint(&mut self, value: u64);

    /// `value - base`, wrapping, with the sign in the lowest bit.
    fn delta(&mut self, value: u64, base: u64) {
        self.varint(zigzag(value, base));
    }

    fn sized(&mut self, bytes: &[u8]);
}

impl Put for Vec<u8> {
    #[inline]
    fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    #[inline]
    fn sized(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

#[derive(Clone, Copy, Default)]
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Option<u64> {
        let (value, rest) = match *self.0 {
            [only @ ..0x80, ref rest @ ..] => (only.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => {
                (u64::from(low & 0x7f) | u64::from(high) << 7, rest)
            }
            _ => return self.long_varint(),
        };
        self.0 = rest;
        Some(value)
    }

    /// None unless it is written as [`Put::varint`] would.
    pub(crate) fn shortest_varint(&mut self) -> Option<u64> {
        let (bytes, value) = (self.0, self.long_varint()?);
        let last = bytes.len() - self.0.len() - 1;
        (last == 0 || bytes[last] > 0 && value >> (7 * last) == u64::from(bytes[last]))
            .then_some(value)
    }

    #[inline]
    fn long_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        self.varint()?.try_into().ok()
    }

    #[inline(always)]
    pub fn delta(&mut self, base: u64) -> Option<u64> {
        Some(unzigzag(self.varint()?, base))
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    #[inline]
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.take(length)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The rest of the input as `N` sized columns.
    pub(crate) fn columns<const N: usize>(mut self) -> Option<[Self; N]> {
        let mut columns = [Self::default(); N];
        for column in &mut columns {
            *column = Self(self.sized()?);
        }
        self.is_empty().then_some(columns)
    }
}

#[inline]
pub(crate) fn zigzag(value: u64, base: u64) -> u64 {
    let difference = value.wrapping_sub(base) as i64;
    ((difference << 1) ^ (difference >> 63)) as u64
}

#[inline]
pub(crate) fn unzigzag(code: u64, base: u64) -> u64 {
    base.wrapping_add((code >> 1) ^ (code & 1).wrapping_neg())
}
