//! Aggregates that keep one total and one count for each group.

use super::aggregate::Aggregate;
use crate::dialect::columns::{Column, array_of};
use crate::dialect::types::Type;
use crate::dialect::values::{Value, float};
use crate::error::Error;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub struct Running {
    pub aggregate: Aggregate,
    pub takes: Type,
    pub gives: Type,
}

#[derive(Clone, Debug, Default)]
pub struct Total {
    value: Value,
    count: i64,
}

impl Running {
    fn adds(self) -> bool {
        matches!(self.aggregate, Aggregate::Sum | Aggregate::Average)
    }

    /// Integers are added up as numerics, which have room for any number of them.
    pub fn total_type(self) -> Type {
        if self.adds() && Type::INTEGERS.contains(&self.takes) { Type::Numeric } else { self.takes }
    }

    /// Takes in one value, or the total of `count` values.
    pub fn include(self, total: &mut Total, value: Value<&str>, count: i64) -> Result<(), Error> {
        let value = match value {
            Value::Null => return Ok(()),
            Value::Integer(integer) if self.adds() => Value::Numeric(integer.into()),
            value => value,
        };
        total.count += count;
        let wants_least = matches!(self.aggregate, Aggregate::Min | Aggregate::All);
        match (&mut total.value, value) {
            (Value::Numeric(sum), Value::Numeric(more)) if self.adds() => *sum = sum.add(more)?,
            (Value::Float(sum), Value::Float(more)) if self.adds() => {
                *sum = float::finite(*sum + more, [*sum, more])?
            }
            (Value::Interval(sum), Value::Interval(more)) if self.adds() => *sum = sum.add(more)?,
            (first @ Value::Null, _) => *first = value.owned(),
            // Of equal values PostgreSQL keeps the last.
            (best, _) => {
                let order = value.compare(&best.borrowed());
                if if wants_least { order.is_le() } else { order.is_ge() } {
                    *best = value.owned();
                }
            }
        }
        Ok(())
    }

    pub fn finish(self, Total { value, count }: Total) -> Result<Value, Error> {
        Ok(match (self.aggregate, value) {
            (Aggregate::Sum, Value::Numeric(sum)) if self.gives == Type::Int8 => {
                Value::Integer(sum.to_integer()?)
            }
            (Aggregate::Average, Value::Numeric(sum)) => Value::Numeric(sum.divide(count.into())?),
            (Aggregate::Average, Value::Float(sum)) => Value::Float((sum + 0.0) / count as f64),
            (Aggregate::Average, Value::Interval(sum)) => {
                Value::Interval(sum.scale(|part| part / count as f64)?)
            }
            (_, value) => value,
        })
    }
}

#[derive(Debug)]
pub struct Totals {
    running: Running,
    groups: Vec<Total>,
    text_bytes: usize,
}

pub fn text_bytes(value: &Value) -> usize {
    if let Value::Text(text) = value { text.capacity() } else { 0 }
}

impl Totals {
    pub fn new(running: Running, groups: usize) -> Totals {
        Totals { running, groups: vec![Total::default(); groups], text_bytes: 0 }
    }

    /// For each row that has a group, takes in its value as the total of so many.
    fn include(&mut self, values: &ArrayRef, place: impl Fn(usize) -> Option<(usize, i64)>) -> Result<()> {
        let column = Column::new(values)?;
        for row in 0..values.len() {
            let Some((group, count)) = place(row) else { continue };
            let total = &mut self.groups[group];
            self.text_bytes -= text_bytes(&total.value);
            let included = self.running.include(total, column.get(row), count);
            self.text_bytes += text_bytes(&total.value);
            included?;
        }
        Ok(())
    }

    fn take(&mut self, which: EmitTo) -> Vec<Total> {
        let taken = which.take_needed(&mut self.groups);
        self.text_bytes -= taken.iter().map(|total| text_bytes(&total.value)).sum::<usize>();
        taken
    }

    fn states(&self, totals: Vec<Total>) -> Result<Vec<ArrayRef>> {
        let counts: Int64Array = totals.iter().map(|total| total.count).collect();
        let values = array_of(self.running.total_type(), totals.into_iter().map(|total| Ok(total.value)))?;
        Ok(vec![values, Arc::new(counts)])
    }

    fn results(&self, totals: Vec<Total>) -> Result<ArrayRef> {
        Ok(array_of(self.running.gives, totals.into_iter().map(|total| self.running.finish(total)))?)
    }
}

impl GroupsAccumulator for Totals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.groups.resize_with(count, Total::default);
        let passes = |row| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row));
        self.include(&values[0], |row| passes(row).then(|| (groups[row], 1)))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups.resize_with(count, Total::default);
        let counts = states[1].as_primitive::<Int64Type>();
        self.include(&states[0], |row| Some((groups[row], counts.value(row))))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut apart, rows) = (Totals::new(self.running, 0), values[0].len());
        GroupsAccumulator::update_batch(&mut apart, values, &Vec::from_iter(0..rows), filter, rows)?;
        self.states(apart.groups)
    }

    fn state(&mut self, which: EmitTo) -> Result<Vec<ArrayRef>> {
        let totals = self.take(which);
        self.states(totals)
    }

    fn evaluate(&mut self, which: EmitTo) -> Result<ArrayRef> {
        let totals = self.take(which);
        self.results(totals)
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Total>() + self.text_bytes
    }
}

/// With one group. A window asks for its result again and again, so that is not taken away.
impl Accumulator for Totals {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.include(&values[0], |_| Some((0, 1)))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.states(self.groups.clone())?.iter().map(|state| ScalarValue::try_from_array(state, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.results(self.groups.clone())?, 0)
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
