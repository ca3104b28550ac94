//! A call, as far as replaying it needs to know.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub trait Call: DeserializeOwned + 'static {
    /// Answers are stored, in the dedup table.
    type Output: Serialize;
    /// Its number within its service.
    const NUMBER: u8;
    /// Any other call is refused unless it has an id.
    const IDEMPOTENT: bool;
}

macro_rules! calls {
    ($($number:literal: $name:ident -> $output:ty, idempotent $idempotent:literal;)*) => {$(
        impl $crate::engine::Call for $name {
            type Output = $output;
            const NUMBER: u8 = $number;
            const IDEMPOTENT: bool = $idempotent;
        }
    )*};
}
pub(crate) use calls;
