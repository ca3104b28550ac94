//! The `exec` of a line: a real program, with the files that it reads and writes.

use crate::json::shorten;
use serde::Deserialize;
use serde::de::{self, Deserializer, MapAccess, Visitor};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;
use tablestack_protocol::Path;
use tablestack_protocol::outside::{Transfers, Url};
use tablestack_protocol::path::{self, Paths};
use tablestack_protocol::programs::{Command, Leftovers, Program, is_local_name};
use tablestack_protocol::tasks::Work;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Exec {
    argv: Vec<String>,
    #[serde(default, deserialize_with = "without_quoting")]
    env: Option<Named<String>>,
    timeout_s: Option<f64>,
    leftovers: Option<String>,
    inputs: Option<Named<String>>,
    outputs: Option<Named<String>>,
    deletes: Option<Vec<Path>>,
}

/// Serde's errors quote the value that they met. That of `env` may be a secret, and observers read a job's error.
fn without_quoting<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Named<String>>, D::Error> {
    Option::deserialize(from).map_err(|error| match error.to_string().starts_with("invalid ") {
        true => de::Error::custom("`env` must be an object whose values are strings"),
        false => error,
    })
}

impl Exec {
    /// The program, and the path of each of its inputs.
    pub fn into_program(self) -> Result<(Program, Paths), String> {
        let Exec { argv, env, timeout_s, leftovers, inputs, outputs, deletes } = self;
        let Named(env) = env.unwrap_or_default();
        let [Named(inputs), Named(outputs)] = [inputs, outputs].map(Option::unwrap_or_default);
        if argv.first().is_none_or(String::is_empty) {
            return Err("`argv` must begin with a program".into());
        }
        if argv.iter().chain(env.values()).any(|text| text.contains('\0')) {
            return Err("`argv` and `env` cannot hold a NUL".into());
        }
        if let Some(name) = env.keys().find(|name| name.is_empty() || name.contains(['=', '\0'])) {
            let name = name.split_inclusive('=').next().unwrap_or_default();
            return Err(format!("`env` has {:?}, which is not a variable's name", shorten(name)));
        }
        let mut outside = Transfers::default();
        let mut inputs = check_files("inputs", inputs, &mut outside.inputs)?;
        let mut outputs = check_files("outputs", outputs, &mut outside.outputs)?;
        check_outputs_apart(&outputs)?;
        for (files, urls) in [(&mut inputs, &outside.inputs), (&mut outputs, &outside.outputs)] {
            files.retain(|(name, _)| urls.binary_search_by(|(other, _)| other.cmp(name)).is_err());
        }
        let outside = (outside != Transfers::default()).then(|| Box::new(outside));
        let timeout = timeout_s.map(|seconds| {
            let timeout = Duration::try_from_secs_f64(seconds).ok().filter(|_| seconds > 0.0);
            timeout.ok_or("`timeout_s` must be a positive number of seconds")
        });
        let leftovers = match leftovers.as_deref() {
            None | Some("wait") => Leftovers::Wait,
            Some("kill") => Leftovers::Kill,
            Some(other) => {
                return Err(format!(r#"`leftovers` must be "wait" or "kill", not {:?}"#, shorten(other)));
            }
        };
        let command =
            Command { argv, env: env.into_iter().collect(), timeout: timeout.transpose()?, leftovers };
        let (input_folders, files): (Vec<_>, Vec<_>) =
            inputs.into_iter().partition(|(name, _)| name.ends_with('/'));
        let reads = files.iter().map(|(_, path)| path.as_str()).collect();
        let inputs = files.into_iter().map(|(name, _)| name).collect();
        let deletes = deletes.unwrap_or_default();
        let program =
            Program { command, inputs, outputs, input_folders, deletes, temporary: Vec::new(), outside };
        program.require_outputs_kept()?;
        Ok((program, reads))
    }
}

/// The work and the reads of a task whose `exec` is this JSON object.
pub fn parse_exec(json: &str) -> Result<(Work, Paths), String> {
    let exec: Exec = serde_json::from_str(json).map_err(|error| error.to_string())?;
    exec.into_program().map(|(program, reads)| (Work::Exec(program.into()), reads))
}

/// Returns the names in bytewise order, with their paths. A URL goes to `urls`, and the path of its copy stands for it.
fn check_files(
    field: &str,
    files: BTreeMap<String, String>,
    urls: &mut Vec<(String, Url)>,
) -> Result<Vec<(String, Path)>, String> {
    let check = |(name, path): (&String, &String)| {
        let flaw = |what: &dyn fmt::Display| format!("`{field}` has {:?}: {what}", shorten(name));
        if !is_local_name(name) {
            return Err(flaw(&"a name must be a relative path, with no empty part, . or .."));
        }
        for (end, _) in name.match_indices('/') {
            let (file, folder) = (&name[..end], &name[..=end]);
            if files.contains_key(file) {
                return Err(format!("`{field}` has {:?} both as a file and as a folder", shorten(file)));
            }
            if field == "inputs" && folder != name && files.contains_key(folder) {
                return Err(flaw(&format_args!("it lies in {:?}, which is an input too", shorten(folder))));
            }
        }
        let url = Url::is_meant(path).then(|| path.parse::<Url>()).transpose().map_err(|why| flaw(&why))?;
        let path = match path.strip_suffix('/') {
            Some(_) if !name.ends_with('/') => {
                return Err(flaw(&format_args!(
                    "{:?} is a folder, so the name must end in / too",
                    shorten(path)
                )));
            }
            Some(folder) if !folder.is_empty() => folder,
            _ => path,
        };
        let Some(url) = url else { return Ok((name.clone(), path.parse().map_err(|error| flaw(&error))?)) };
        if url.is_top() && (field == "outputs" || !name.ends_with('/')) {
            return Err(flaw(&format_args!("{url} is a whole bucket or disk; name something in it")));
        }
        urls.push((name.clone(), url.clone()));
        Ok((name.clone(), url.copy()))
    };
    files.iter().map(check).collect()
}

fn check_outputs_apart(outputs: &[(String, Path)]) -> Result<(), String> {
    let mut written = BTreeSet::new();
    if let Some((_, path)) = outputs.iter().find(|(_, path)| !written.insert(path.as_str())) {
        return Err(format!("`outputs` has the file {:?} twice", shorten(path.as_str())));
    }
    for path in &written {
        let (parent, _) =
            path::split(path).ok_or("`outputs` has the root directory, which exists already")?;
        if let Some(outer) = path::ancestors(parent).find(|outer| written.contains(outer)) {
            return Err(format!("`outputs` has {:?} within the output {:?}", shorten(path), shorten(outer)));
        }
    }
    Ok(())
}

/// An object in which no name repeats. Left to itself, serde would keep the last.
pub(crate) struct Named<T>(pub BTreeMap<String, T>);

impl<T> Default for Named<T> {
    fn default() -> Self {
        Named(BTreeMap::new())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Named<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Distinct<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Distinct<T> {
            type Value = Named<T>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Named<T>, A::Error> {
                let mut named = BTreeMap::new();
                while let Some((name, value)) = map.next_entry::<String, T>()? {
                    if named.contains_key(&name) {
                        return Err(de::Error::custom(format!("duplicate name {:?}", shorten(&name))));
                    }
                    named.insert(name, value);
                }
                Ok(Named(named))
            }
        }

        deserializer.deserialize_map(Distinct(PhantomData))
    }
}
