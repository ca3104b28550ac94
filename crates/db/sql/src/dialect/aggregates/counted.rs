//! `count(DISTINCT text)`, for which DataFusion's own sets some 8 KB aside in each group, however few its values.

use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::Count;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature};
use std::collections::HashSet;
use std::sync::Arc;

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct DistinctTexts(Count);

impl AggregateUDFImpl for DistinctTexts {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn default_value(&self, kind: &DataType) -> Result<ScalarValue> {
        self.0.default_value(kind)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::<Texts>::default())
    }
}

#[derive(Debug, Default)]
struct Texts {
    seen: HashSet<Box<str>>,
    bytes: usize,
}

impl Accumulator for Texts {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for text in values[0].as_string::<i32>().iter().flatten() {
            if !self.seen.contains(text) {
                self.seen.insert(text.into());
                self.bytes += text.len();
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let texts = Arc::new(StringArray::from_iter_values(&self.seen));
        Ok(vec![SingleRowListArrayBuilder::new(texts).build_list_scalar()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|texts| self.update_batch(&[texts]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok((self.seen.len() as i64).into())
    }

    fn size(&self) -> usize {
        size_of::<Texts>() + self.seen.capacity() * size_of::<Box<str>>() + self.bytes
    }
}
