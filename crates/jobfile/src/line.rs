//! One line of a job file. Parsing is strict: what is not understood is refused, never ignored.

use crate::exec::{Exec, Named};
use crate::json::{Object, Whole, or_default, shorten};
use crate::needs::NeedsFields;
use crate::source::check_length;
use serde::Deserialize;
use serde::de::{self, Deserializer, IgnoredAny, MapAccess, Visitor};
use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt;
use tablestack_protocol::limits::{MAX_ID_BYTES, MAX_MESSAGE_BYTES};
use tablestack_protocol::path::Paths;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::tasks::{Outputs, Work};
use tablestack_protocol::{Name, Path};

/// A line's task, less its ties to other tasks.
pub(crate) struct Definition {
    pub id: Name,
    pub slots: u32,
    pub priority: i8,
    pub retries: u32,
    pub needs: Needs,
    pub reads: Paths,
    pub work: Work,
}

pub(crate) struct Line<'a> {
    pub definition: Definition,
    pub group: Option<Cow<'a, str>>,
    pub after: Vec<Id<'a>>,
    pub messages: u32,
    pub receivers: Vec<Id<'a>>,
}

#[derive(Deserialize)]
#[serde(try_from = "Str<'a>", bound(deserialize = "'de: 'a"))]
pub(crate) struct Id<'a>(pub Cow<'a, str>);

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
#[serde(transparent)]
struct Str<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct Fields<'a> {
    id: Id<'a>,
    group: Option<Str<'a>>,
    #[serde(default, deserialize_with = "or_default")]
    after: Vec<Id<'a>>,
    messages: Option<Whole<u32>>,
    slots: Option<Whole<u32>>,
    priority: Option<Whole<i64>>,
    retries: Option<Whole<u32>>,
    memory_mb: Option<Whole<u32>>,
    max_memory_mb: Option<Whole<u32>>,
    disk_mb: Option<Whole<u32>>,
    resources: Option<Named<Whole<u32>>>,
    labels: Option<Vec<Name>>,
    #[serde(default, deserialize_with = "or_default")]
    temporary: Vec<Path>,
    sim: Option<Object<Sim<'a>>>,
    collect: Option<Object<Collect<'a>>>,
    exec: Option<Box<Object<Exec>>>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct Sim<'a> {
    sleep_ms: Option<Whole<u64>>,
    #[serde(deserialize_with = "or_default")]
    reads: Vec<Str<'a>>,
    #[serde(deserialize_with = "or_default")]
    writes: Vec<Object<Write>>,
    #[serde(deserialize_with = "or_default")]
    sends: Vec<Object<Send<'a>>>,
    #[serde(deserialize_with = "or_default")]
    renames: Vec<Object<Rename>>,
    #[serde(deserialize_with = "or_default")]
    deletes: Vec<Path>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct Collect<'a> {
    #[serde(deserialize_with = "or_default")]
    writes: Vec<Object<Write>>,
    #[serde(deserialize_with = "or_default")]
    sends: Vec<Object<Send<'a>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Write {
    path: Path,
    bytes: Whole<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct Send<'a> {
    to: Id<'a>,
    bytes: Whole<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rename {
    from: Path,
    to: Path,
}

impl<'a> Line<'a> {
    /// A blank line gives `None`. The error says what is wrong, but not on which line.
    pub fn parse(bytes: &'a [u8]) -> Result<Option<Line<'a>>, String> {
        check_length(bytes)?;
        let text =
            str::from_utf8(bytes).map_err(|error| format!("not UTF-8: {error}; save the file as UTF-8"))?;
        let text = if let [b'{', .., b'}'] = bytes { text } else { tablestack_text::trim(text) };
        if text.is_empty() {
            return Ok(None);
        }
        let Object(fields) =
            serde_json::from_str::<Object<Fields>>(text).map_err(|error| explain(text, error))?;
        fields.into_line().map(Some)
    }
}

impl<'a> Fields<'a> {
    fn into_line(self) -> Result<Line<'a>, String> {
        let (sim, collects, exec) = match (self.sim, self.collect, self.exec) {
            (Some(Object(sim)), None, None) => (sim, false, None),
            (None, Some(Object(Collect { writes, sends })), None) => {
                (Sim { writes, sends, ..Sim::default() }, true, None)
            }
            (None, None, Some(exec)) => (Sim::default(), false, Some(exec)),
            _ => return Err("a task must have exactly one of `sim`, `collect` and `exec`".into()),
        };
        let (Whole(slots), Whole(priority)) =
            (self.slots.unwrap_or(Whole(1)), self.priority.unwrap_or_default());
        if slots == 0 {
            return Err("`slots` must be 1 or more".into());
        }
        if !(-100..=100).contains(&priority) {
            return Err(format!("`priority` must be from -100 to 100, not {priority}"));
        }
        let sizes = sim.sends.iter().map(|Object(send)| send.bytes.0);
        if let Some(bytes) = sizes.clone().find(|&bytes| bytes as usize > MAX_MESSAGE_BYTES) {
            return Err(format!("a message may have at most {MAX_MESSAGE_BYTES} bytes, not {bytes}"));
        }
        for Str(path) in &sim.reads {
            Path::check(path).map_err(|error| format!("`reads` has {:?}: {error}", shorten(path)))?;
        }
        let outputs = Outputs {
            writes: sim.writes.into_iter().map(|Object(write)| (write.path, write.bytes.0)).collect(),
            sends: sizes.collect(),
            renames: sim.renames.into_iter().map(|Object(rename)| (rename.from, rename.to)).collect(),
            deletes: sim.deletes,
            temporary: Vec::new(),
        };
        let reads = || Paths::of(sim.reads.iter().map(|Str(path)| &**path));
        let (mut work, reads) = match exec {
            Some(exec) => {
                exec.0.into_program().map(|(program, reads)| (Work::Exec(program.into()), reads))?
            }
            None if collects => (Work::Collect { outputs }, reads()),
            None => (Work::Sim { sleep_ms: sim.sleep_ms.unwrap_or_default().0, outputs }, reads()),
        };
        declare_temporary(&mut work, self.temporary)?;
        let Fields { memory_mb, max_memory_mb, disk_mb, resources, labels, .. } = self;
        let definition = Definition {
            id: Name::new(&self.id.0),
            slots,
            priority: priority as i8,
            retries: self.retries.unwrap_or_default().0,
            needs: NeedsFields { memory_mb, max_memory_mb, disk_mb, resources, labels }.into_needs()?,
            reads,
            work,
        };
        Ok(Line {
            definition,
            group: self.group.map(|Str(group)| group),
            after: self.after,
            messages: self.messages.unwrap_or_default().0,
            receivers: sim.sends.into_iter().map(|Object(send)| send.to).collect(),
        })
    }
}

/// Each of the `paths` must be one of the task's outputs. A function's outputs are checked only when it has run.
pub fn declare_temporary(work: &mut Work, mut paths: Vec<Path>) -> Result<(), String> {
    if paths.is_empty() {
        return Ok(());
    }
    let (temporary, outputs): (_, HashSet<&Path>) = match work {
        Work::Sim { outputs, .. } | Work::Collect { outputs } => {
            (&mut outputs.temporary, outputs.writes.iter().map(|(path, _)| path).collect())
        }
        Work::Exec(program) => {
            (&mut program.temporary, program.outputs.iter().map(|(_, path)| path).collect())
        }
        Work::Python { temporary, .. } => (temporary, paths.iter().collect()),
    };
    if let Some(path) = paths.iter().find(|path| !outputs.contains(path)) {
        return Err(format!(
            "`temporary` has {:?}, which is not an output of the task",
            shorten(path.as_str())
        ));
    }
    paths.sort_unstable_by(|one, other| one.as_str().cmp(other.as_str()));
    paths.dedup();
    *temporary = paths;
    Ok(())
}

impl<'a> TryFrom<Str<'a>> for Id<'a> {
    type Error = String;

    fn try_from(Str(id): Str<'a>) -> Result<Id<'a>, String> {
        match (1..=MAX_ID_BYTES).contains(&id.len()) && !id.contains('\0') {
            true => Ok(Id(id)),
            false => Err(format!("an id must have 1 to {MAX_ID_BYTES} bytes, and no NUL")),
        }
    }
}

/// Rewords an error of the JSON parser, for which every line is line 1.
fn explain(line: &str, error: serde_json::Error) -> String {
    if let Some(advice) = other_layout(line) {
        return format!("each line must be one JSON object, but {advice}");
    }
    // Keeping track of fields is slow, so only a bad line is parsed that way, a second time.
    let again =
        serde_path_to_error::deserialize::<_, Object<Fields>>(&mut serde_json::Deserializer::from_str(line));
    let path = again.err().map(|error| error.path().to_string()).unwrap_or_default();
    let text = error.to_string();
    let field = match path.trim_end_matches(['.', '?']) {
        path if path.is_empty() || text.starts_with("unknown field") => String::new(),
        path => format!("`{}`: ", shorten(path)),
    };
    let what = shorten(text.rsplit_once(" at line ").map_or(&text, |(what, _)| what));
    let kind = if error.is_data() { "" } else { "not JSON: " };
    format!("{kind}{field}{what} (column {})", error.column())
}

/// Recognizes the first line of a file that is JSON, but not JSON Lines in an encoding that we can tell.
fn other_layout(line: &str) -> Option<&'static str> {
    match line.as_bytes() {
        [b'[', ..] => Some("this is an array; `jq -c '.[]' FILE` converts it"),
        [b'{'] => Some("this object is spread over several lines; `jq -c . FILE` converts it"),
        [b'{', 0, ..] | [0, b'{', ..] => {
            Some("this looks like UTF-16 with no byte order mark; save it as UTF-8")
        }
        _ => None,
    }
}

/// The id on a bad line, if the line is sound as far as that.
pub(crate) fn salvage_id(bytes: &[u8]) -> Option<Name> {
    struct Search<'s>(&'s mut Option<Name>);

    impl<'de> Visitor<'de> for Search<'_> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
            while map.next_key::<Str>()?.ok_or(de::Error::missing_field("id"))?.0 != "id" {
                map.next_value::<IgnoredAny>()?;
            }
            *self.0 = Some(shorten(&map.next_value::<Str>()?.0).into());
            Ok(())
        }
    }

    let mut id = None;
    let _ = serde_json::Deserializer::from_slice(bytes).deserialize_map(Search(&mut id));
    id
}
