//! Aggregates that keep all their values, and work out their result when they are asked for it.

use super::aggregate::Aggregate;
use super::running::{Running, Total, text_bytes};
use crate::dialect::columns::{Column, array_of};
use crate::dialect::values::{Value, out_of_range};
use crate::error::Error;
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use std::collections::VecDeque;

#[derive(Debug)]
pub struct Kept {
    running: Running,
    is_distinct: bool,
    /// Of a percentile.
    fraction: f64,
    /// Without the nulls, oldest first.
    values: VecDeque<Value>,
    text_bytes: usize,
}

impl Kept {
    pub fn new(running: Running, is_distinct: bool, fraction: f64) -> Kept {
        Kept { running, is_distinct, fraction, values: VecDeque::new(), text_bytes: 0 }
    }

    fn result(&self) -> Result<Value, Error> {
        let mut values: Vec<_> = self.values.iter().collect();
        if self.is_distinct || matches!(self.running.aggregate, Aggregate::Percentile { .. }) {
            values.sort_by(|one, other| one.compare(other));
        }
        if self.is_distinct {
            values.dedup_by(|one, other| one.compare(other).is_eq());
        }
        Ok(match self.running.aggregate {
            _ if values.is_empty() => Value::Null,
            Aggregate::Variance { of_sample } => {
                variance(&values, of_sample)?.map_or(Value::Null, Value::Float)
            }
            Aggregate::Deviation { of_sample } => {
                variance(&values, of_sample)?.map_or(Value::Null, |variance| Value::Float(variance.sqrt()))
            }
            Aggregate::Percentile { interpolates: true } => Value::Float(interpolate(&values, self.fraction)),
            Aggregate::Percentile { interpolates: false } => {
                values[((self.fraction * values.len() as f64).ceil() as usize).saturating_sub(1)].clone()
            }
            _ => {
                let mut total = Total::default();
                values.iter().try_for_each(|value| self.running.include(&mut total, value.borrowed(), 1))?;
                self.running.finish(total)?
            }
        })
    }
}

fn float_of(value: &Value) -> f64 {
    if let Value::Float(float) = value { *float } else { f64::NAN }
}

/// By the algorithm of Youngs and Cramer, so that it is rounded as PostgreSQL's is.
fn variance(values: &[&Value], of_sample: bool) -> Result<Option<f64>, Error> {
    let (mut count, mut sum, mut squares) = (0.0, 0.0, 0.0);
    for value in values.iter().copied().map(float_of) {
        (count, sum) = (count + 1.0, sum + value);
        if count > 1.0 {
            squares += (value * count - sum).powi(2) / (count * (count - 1.0));
        }
        if ![sum, squares].iter().all(|total| total.is_finite()) {
            return Err(out_of_range("variance"));
        }
    }
    let divisor = if of_sample { count - 1.0 } else { count };
    Ok((divisor > 0.0).then_some(squares / divisor))
}

fn interpolate(sorted: &[&Value], fraction: f64) -> f64 {
    let position = fraction * (sorted.len() - 1) as f64;
    let [below, above] = [position.floor(), position.ceil()].map(|row| float_of(sorted[row as usize]));
    if position.fract() == 0.0 { below } else { below + position.fract() * (above - below) }
}

impl Accumulator for Kept {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let column = Column::new(&values[0])?;
        for value in (0..values[0].len()).map(|row| column.get(row).owned()).filter(|value| !value.is_null())
        {
            self.text_bytes += text_bytes(&value);
            self.values.push_back(value);
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let count = (values[0].len() - values[0].logical_null_count()).min(self.values.len());
        self.text_bytes -= self.values.drain(..count).map(|value| text_bytes(&value)).sum::<usize>();
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = array_of(self.running.takes, self.values.iter().cloned().map(Ok))?;
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&array_of(self.running.gives, [self.result()].into_iter())?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Kept>() + self.values.capacity() * size_of::<Value>() + self.text_bytes
    }
}
