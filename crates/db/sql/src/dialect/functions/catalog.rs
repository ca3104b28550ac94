//! The overloads of each function, and how a call finds its own.

use crate::dialect::types::Type;
use crate::dialect::values::Value;
use crate::error::{Error, Result};
use std::collections::BTreeMap;

type Run = fn(&[Value<&str>]) -> Result<Value>;

#[derive(Debug)]
pub struct Function {
    pub name: &'static str,
    pub takes: Vec<Type>,
    /// Whether its last argument may be repeated.
    is_variadic: bool,
    pub gives: Type,
    /// Or what to write instead.
    run: Result<Run, &'static str>,
}

impl Function {
    pub fn parameter(&self, position: usize) -> Type {
        self.takes[position.min(self.takes.len() - 1)]
    }

    pub fn run(&self, arguments: &[Value<&str>]) -> Result<Value> {
        self.run.map_err(Error::execution)?(arguments)
    }

    fn accepts(&self, given: &[Type]) -> bool {
        (given.len() == self.takes.len() || (self.is_variadic && given.len() > self.takes.len()))
            && self.count(given, Type::promotes_to) == given.len()
    }

    /// For how many positions this holds of the argument's type and the parameter's.
    fn count(&self, given: &[Type], holds: impl Fn(Type, Type) -> bool) -> usize {
        given.iter().enumerate().filter(|&(position, &kind)| holds(kind, self.parameter(position))).count()
    }
}

#[derive(Default)]
pub struct Catalog(BTreeMap<&'static str, Vec<Function>>);

impl Catalog {
    pub fn names(&self) -> impl Iterator<Item = &'static str> {
        self.0.keys().copied()
    }

    pub fn exact(&self, name: &str, takes: &[Type]) -> Option<&Function> {
        self.0.get(name)?.iter().find(|function| function.takes == takes)
    }

    /// Follows "Type Conversion" in PostgreSQL's manual.
    pub fn resolve(&self, name: &str, given: &[Type]) -> Result<&Function> {
        let refuse = |advice: &str| {
            let types: Vec<_> = given.iter().map(|kind| kind.name()).collect();
            Error::Invalid(format!("there is no {name}({}); {advice}", types.join(", ")))
        };
        let is_cast = given.len() == 1 && Type::ALL.iter().any(|kind| kind.name() == name);
        let is_operator = !name.starts_with(char::is_alphabetic) || name == "nullif";
        let assumed = match *given {
            [Type::Unknown, known] | [known, Type::Unknown] if is_operator => &[known, known],
            [Type::Unknown] if is_cast => &[Type::Text][..],
            // PostgreSQL cannot round a float8 to places, so our overload for that must not be preferred.
            [Type::Unknown, places] if name == "round" && places.promotes_to(Type::Int4) => {
                &[Type::Numeric, Type::Int4]
            }
            _ => given,
        };
        let candidates = match self.exact(name, assumed) {
            None if !is_cast => self.best(name, given),
            exact => exact.into_iter().collect(),
        };
        match candidates[..] {
            [function] => function.run.map(|_| function).map_err(refuse),
            [] => Err(refuse("cast the arguments to types for which the manual lists it")),
            _ => Err(refuse("that could mean several things, so cast the arguments")),
        }
    }

    fn best(&self, name: &str, given: &[Type]) -> Vec<&Function> {
        let all = self.0.get(name).into_iter().flatten();
        let mut candidates: Vec<_> = all.filter(|function| function.accepts(given)).collect();
        let mut keep_most = |holds: fn(Type, Type) -> bool| {
            let most = candidates.iter().map(|function| function.count(given, holds)).max();
            candidates.retain(|function| Some(function.count(given, holds)) == most);
        };
        keep_most(|given, taken| given == taken);
        keep_most(|given, taken| given == taken || given.preferred() == taken);
        keep_most(|given, taken| given == Type::Unknown && taken == Type::Text);
        let category = |function: &Function, position| function.parameter(position).preferred();
        let agree = |position| {
            candidates.windows(2).all(|two| category(two[0], position) == category(two[1], position))
        };
        if (0..given.len()).all(agree) {
            let is_preferred = |given, taken: Type| given == Type::Unknown && taken == taken.preferred();
            let most = candidates.iter().map(|function| function.count(given, is_preferred)).max();
            candidates.retain(|function| Some(function.count(given, is_preferred)) == most);
        }
        candidates
    }

    pub(super) fn add(&mut self, names: &[&'static str], takes: &[&[Type]], gives: &[Type], run: Run) {
        self.insert(names, takes, gives, false, Ok(run));
    }

    pub(super) fn add_variadic(&mut self, name: &'static str, takes: &[&[Type]], gives: &[Type], run: Run) {
        self.insert(&[name], takes, gives, true, Ok(run));
    }

    pub(super) fn refuse(&mut self, names: &[&'static str], takes: &[&[Type]], advice: &'static str) {
        self.insert(names, takes, &[Type::Unknown], false, Err(advice));
    }

    /// Where several types are given for a position, it makes one function for each, and the first to be
    /// added for some arguments stays.
    pub(super) fn insert(
        &mut self,
        names: &[&'static str],
        takes: &[&[Type]],
        gives: &[Type],
        is_variadic: bool,
        run: Result<Run, &'static str>,
    ) {
        for choice in 0..takes.iter().map(|types| types.len()).max().unwrap_or(1) {
            let choose = |types: &[Type]| types[choice % types.len()];
            let takes: Vec<_> = takes.iter().copied().map(choose).collect();
            for &name in names {
                if self.exact(name, &takes).is_none() {
                    let function =
                        Function { name, takes: takes.clone(), is_variadic, gives: choose(gives), run };
                    self.0.entry(name).or_default().push(function);
                }
            }
        }
    }
}
