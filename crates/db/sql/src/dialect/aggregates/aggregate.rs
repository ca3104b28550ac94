//! Each aggregate, with its names and its types.

use crate::dialect::types::Type;
use crate::error::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Aggregate {
    Sum,
    Average,
    Min,
    Max,
    /// These two are `Min` and `Max`, of booleans only.
    All,
    Any,
    Variance {
        of_sample: bool,
    },
    Deviation {
        of_sample: bool,
    },
    Percentile {
        interpolates: bool,
    },
}

/// By its first name DataFusion knows each. It would take one named `sum` to have its own rules for types.
pub const NAMES: [(&str, Aggregate); 12] = [
    ("checked_sum sum", Aggregate::Sum),
    ("avg", Aggregate::Average),
    ("min", Aggregate::Min),
    ("max", Aggregate::Max),
    ("bool_and every", Aggregate::All),
    ("bool_or", Aggregate::Any),
    ("var_samp variance", Aggregate::Variance { of_sample: true }),
    ("var_pop", Aggregate::Variance { of_sample: false }),
    ("stddev_samp stddev", Aggregate::Deviation { of_sample: true }),
    ("stddev_pop", Aggregate::Deviation { of_sample: false }),
    ("percentile_cont", Aggregate::Percentile { interpolates: true }),
    ("percentile_disc", Aggregate::Percentile { interpolates: false }),
];

impl Aggregate {
    pub fn named(name: &str) -> Option<Aggregate> {
        NAMES.iter().find(|(names, _)| names.split(' ').any(|known| known == name)).map(|&(_, it)| it)
    }

    /// The type to which its argument is cast, and that of its result.
    pub fn types(self, given: Type) -> Result<(Type, Type), Error> {
        use {Aggregate::*, Type::*};
        Ok(match (self, given) {
            (Sum, Int2 | Int4) => (given, Int8),
            (Sum | Average, Int2 | Int4 | Int8 | Numeric) => (given, Numeric),
            (Sum | Average, Float | Interval) | (All | Any, Bool) => (given, given),
            (Min | Max, _) if !matches!(given, Bool | Unknown) => (given, given),
            (Variance { .. } | Deviation { .. }, Float) => (Float, Float),
            (Percentile { interpolates: true }, Int2 | Int4 | Int8 | Numeric | Float) => (Float, Float),
            (Percentile { interpolates: false }, _) if given != Unknown => (given, given),
            (Variance { .. } | Deviation { .. }, _) => {
                return Err(Error::Invalid(format!("there is no variance of {given}; cast it to float8")));
            }
            _ => {
                return Err(Error::Invalid(format!(
                    "this aggregate does not take {given}; cast its argument"
                )));
            }
        })
    }

    pub fn is_running(self) -> bool {
        !matches!(
            self,
            Aggregate::Variance { .. } | Aggregate::Deviation { .. } | Aggregate::Percentile { .. }
        )
    }
}
