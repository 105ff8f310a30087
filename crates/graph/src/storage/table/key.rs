//! The types that order a table's rows.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The key of a [`Table`](crate::Table): `u32`, `u64`, `i64`, or a pair of those.
pub trait Key: Copy + Ord + Serialize + DeserializeOwned + Bits {}

impl<K: Copy + Ord + Serialize + DeserializeOwned + Bits> Key for K {}

/// Numbers that are in the same order as the keys. A page stores the upper and the lower half apart.
pub trait Bits {
    fn to_bits(self) -> u128;
    fn from_bits(bits: u128) -> Self;
}

/// A key that needs only the lower half.
pub trait Half: Bits {}

macro_rules! halves {
    ($($type:ty: $sign:expr),*) => {$(
        impl Half for $type {}

        impl Bits for $type {
            #[inline]
            fn to_bits(self) -> u128 {
                (self as u64 ^ $sign).into()
            }

            #[inline]
            fn from_bits(bits: u128) -> Self {
                (bits as u64 ^ $sign) as Self
            }
        }
    )*};
}

halves!(u32: 0, u64: 0, i64: 1 << 63);

impl<A: Half, B: Half> Bits for (A, B) {
    #[inline]
    fn to_bits(self) -> u128 {
        self.0.to_bits() << 64 | self.1.to_bits()
    }

    #[inline]
    fn from_bits(bits: u128) -> Self {
        (A::from_bits(bits >> 64), B::from_bits(bits))
    }
}
