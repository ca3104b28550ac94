//! Our functions as DataFusion sees them: by name alone while it builds a plan, and as one overload afterwards.

use super::columns::{Column, array_of};
use super::forms::{forms, type_of_call};
use super::functions::{CATALOG, Function};
use super::types::Type;
use super::values::Value;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};
use tablestack_wire::codec;

pub fn any_arguments(volatility: Volatility) -> Signature {
    Signature::one_of(vec![TypeSignature::VariadicAny, TypeSignature::Nullary], volatility)
}

pub fn unresolved() -> impl Iterator<Item = Arc<ScalarUDF>> {
    CATALOG.names().chain(forms()).map(|name| Arc::new(Unresolved(name).into()))
}

pub fn resolved(function: &'static Function) -> Arc<ScalarUDF> {
    Arc::new(Resolved(function).into())
}

/// Says which overload a function is, to the store that will run it.
pub fn encode_function(function: &ScalarUDF, buffer: &mut Vec<u8>) {
    if let Some(Resolved(function)) = function.inner().downcast_ref() {
        codec::encode_into(&function.takes, buffer);
    }
}

pub fn decode_function(name: &str, encoded: &[u8]) -> Result<Arc<ScalarUDF>> {
    let function = codec::decode::<Vec<Type>>(encoded).ok().and_then(|takes| CATALOG.exact(name, &takes));
    function.map(resolved).ok_or_else(|| internal_datafusion_err!("this store has no such function {name}"))
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Unresolved(pub &'static str);

impl ScalarUDFImpl for Unresolved {
    fn name(&self) -> &str {
        self.0
    }

    /// Volatile, so that nothing tries to run it early.
    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> = LazyLock::new(|| any_arguments(Volatility::Volatile));
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on which arguments are constants", self.0)
    }

    /// Its arguments' types may not be final yet, so to have no overload for them is not yet an error.
    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let given =
            arguments.arg_fields.iter().zip(arguments.scalar_arguments).map(|argument| match argument {
                (_, Some(ScalarValue::Utf8(_))) => Type::Unknown,
                (field, _) => Type::of(field.data_type()).unwrap_or(Type::Unknown),
            });
        let gives = type_of_call(self.0, &given.collect::<Vec<_>>()).unwrap_or(Type::Unknown);
        Ok(Field::new(self.0, gives.arrow(), true).into())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("{} was not resolved", self.0)
    }
}

#[derive(Debug)]
struct Resolved(&'static Function);

impl ScalarUDFImpl for Resolved {
    fn name(&self) -> &str {
        self.0.name
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> = LazyLock::new(|| any_arguments(Volatility::Immutable));
        &SIGNATURE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.gives.arrow())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let [condition] = &call.args[..]
            && (self.0.name, condition.data_type()) == ("bool", DataType::Boolean)
        {
            return Ok(condition.clone());
        }
        let (mut columns, mut varying) = (Vec::new(), Vec::new());
        for (position, argument) in call.args.iter().enumerate() {
            columns.push(match argument {
                ColumnarValue::Scalar(constant) => Column::new(&constant.to_array()?)?,
                ColumnarValue::Array(array) => {
                    varying.push(position);
                    Column::new(array)?
                }
            });
        }
        let constants =
            |position| if varying.contains(&position) { Value::Null } else { columns[position].get(0) };
        let mut arguments: Vec<_> = (0..columns.len()).map(constants).collect();
        let results = (0..if varying.is_empty() { 1 } else { call.number_rows }).map(|row| {
            varying.iter().for_each(|&position| arguments[position] = columns[position].get(row));
            self.0.run(&arguments)
        });
        let results = array_of(self.0.gives, results)?;
        Ok(if varying.is_empty() { ScalarValue::try_from_array(&results, 0)?.into() } else { results.into() })
    }
}

impl PartialEq for Resolved {
    fn eq(&self, other: &Resolved) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Resolved {}

impl Hash for Resolved {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.name.hash(hasher);
    }
}
