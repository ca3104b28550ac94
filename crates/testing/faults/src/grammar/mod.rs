//! Random queries, from the rules in `expressions.txt` or others like them.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::HashMap;

pub const EXPRESSIONS: &str = include_str!("expressions.txt");

pub struct Grammar {
    rules: HashMap<&'static str, Vec<&'static str>>,
    random: SmallRng,
    has_columns: bool,
}

impl Grammar {
    pub fn new(text: &'static str, seed: u64) -> Grammar {
        let (mut rules, mut name) = (HashMap::<_, Vec<_>>::new(), "");
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match line.strip_prefix("  ") {
                Some(choices) => rules.entry(name).or_default().extend(choices.split(" ; ")),
                None => name = line,
            }
        }
        Grammar { rules, random: SmallRng::seed_from_u64(seed), has_columns: false }
    }

    pub fn query(&mut self) -> String {
        self.has_columns = self.random.random_bool(0.5);
        let depth = self.random.random_range(1..=3);
        self.expand(if self.has_columns { "query of columns" } else { "query of constants" }, depth)
    }

    /// A query that needs no table.
    pub fn query_of_constants(&mut self) -> String {
        self.has_columns = false;
        let depth = self.random.random_range(1..=3);
        self.expand("query of constants", depth)
    }

    pub fn shape(&mut self) -> String {
        let depth = self.random.random_range(0..=2);
        self.expand("query", depth)
    }

    fn expand(&mut self, name: &str, depth: u32) -> String {
        if let Some((low, high)) = name.split_once("..") {
            return format!(
                "{:01$}",
                self.random.random_range(low.parse::<u64>().unwrap()..=high.parse().unwrap()),
                low.len()
            );
        }
        let leaf = format!("{name} leaf");
        if self.rules.contains_key(&*leaf) {
            let is_leaf = depth == 0 || self.random.random_bool(0.3);
            return if is_leaf { self.choose(&leaf, 0) } else { self.choose(name, depth - 1) };
        }
        if !self.rules.contains_key(&*format!("{name} literal")) {
            return self.choose(name, depth);
        }
        if depth == 0 || self.random.random_bool(0.15) {
            let leaf = if self.has_columns && self.random.random_bool(0.6) { "column" } else { "literal" };
            return self.choose(&format!("{name} {leaf}"), 0);
        }
        let rule = if self.random.random_bool(0.1) { "any type" } else { name };
        let choice = self.rules[rule].choose(&mut self.random).unwrap().replace("<T>", &format!("<{name}>"));
        let expression = self.fill(&choice, depth - 1);
        // Without parentheses it may well mean something else, and must mean the same to both.
        if self.random.random_bool(0.7) { format!("({expression})") } else { expression }
    }

    fn choose(&mut self, name: &str, depth: u32) -> String {
        let choices = self.rules.get(name).unwrap_or_else(|| panic!("there is no rule {name}"));
        let choice = *choices.choose(&mut self.random).unwrap();
        self.fill(choice, depth)
    }

    fn fill(&mut self, mut rest: &str, depth: u32) -> String {
        let mut out = String::new();
        while let Some((before, after)) = rest.split_once('<') {
            out += before;
            match after.split_once('>').filter(|_| after.starts_with(char::is_alphanumeric)) {
                Some((name, after)) => (out, rest) = (out + &self.expand(name, depth), after),
                None => (out, rest) = (out + "<", after),
            }
        }
        out + rest
    }
}

/// Whether a query may have a part whose value makes no difference.
pub fn may_skip_parts(query: &str) -> bool {
    [
        "case ",
        "coalesce",
        " and ",
        " or ",
        " in (",
        "null",
        "(select ",
        "where ",
        " over ",
        "order by ",
        "intersect",
    ]
    .iter()
    .any(|word| query.contains(word))
}
