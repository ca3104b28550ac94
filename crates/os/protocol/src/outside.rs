//! Data outside the cluster: objects in S3, and files on disks that the workers share. See `docs/outside.md`.

use crate::{Inode, Name, Path};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::iter::successors;
use std::str::FromStr;

/// An output is committed below this directory before it is exported.
pub const COPIES: &str = "/.outside";
/// In a growing job, the value of a program that has an export. It is a pickle of `None`, with a word that is dropped.
pub const AWAITS_EXPORT: &[u8] = b"\x80\x02U\x06export0N.";
const S3: &str = "s3://";
const FILE: &str = "file://";
/// A worker's prefix, and a folder that a task needs, are labels that begin with this. No user's label has a space.
const REACH: &str = "reach ";
/// A task that names more folders than this needs a worker that reaches the folders above them.
const FOLDERS: usize = 16;
/// S3's limit on a key, with room for the bucket.
const URL_BYTES: usize = 1100;

/// `s3://BUCKET/KEY` or `file:///PATH`, with no `/` at its end. It is taken literally: `%` escapes nothing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Url(String);

pub enum Place<'a> {
    S3 { bucket: &'a str, key: &'a str },
    File(&'a str),
}

/// What a program has to do with the outside. Each entry is a name in its folder, and a URL. A folder's name ends in `/`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfers {
    pub inputs: Vec<(String, Url)>,
    /// The task only commits these, each as its [copy](Url::copy).
    pub outputs: Vec<(String, Url)>,
    /// A task that has these runs no program. It publishes the copies that the task before it has committed.
    pub exports: Vec<Url>,
}

/// The version of an object, a file or a folder that an attempt has read or written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutsideAccess {
    pub wrote: bool,
    pub url: Url,
    pub version: String,
    /// The [copy](Url::copy) that was read instead, since it had yet to be exported.
    pub copy: Option<Inode>,
}

impl OutsideAccess {
    pub fn bytes(&self) -> usize {
        self.url.0.len() + self.version.len()
    }
}

impl Url {
    /// Whether `text` is meant as a URL, be it a good one or not.
    pub fn is_meant(text: &str) -> bool {
        text.split_once("://").is_some_and(|(scheme, _)| {
            !scheme.is_empty() && scheme.bytes().all(|letter| letter.is_ascii_alphanumeric())
        })
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn place(&self) -> Place<'_> {
        match self.0.strip_prefix(S3) {
            Some(rest) => {
                let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
                Place::S3 { bucket, key }
            }
            None => Place::File(Some(&self.0[FILE.len()..]).filter(|path| !path.is_empty()).unwrap_or("/")),
        }
    }

    /// Whether it is a whole bucket, or the root directory.
    pub fn is_top(&self) -> bool {
        matches!(self.place(), Place::S3 { key: "", .. } | Place::File("/"))
    }

    pub fn join(&self, suffix: &str) -> Result<Url, String> {
        format!("{self}/{suffix}").parse()
    }

    /// What follows this folder's `/` in `other`. It is empty if the two are the same.
    pub fn suffix_of<'a>(&self, other: &'a Url) -> Option<&'a str> {
        let rest = other.0.strip_prefix(&self.0)?;
        if rest.is_empty() { Some(rest) } else { rest.strip_prefix('/') }
    }

    /// The cluster's copy of an output that goes here.
    pub fn copy(&self) -> Path {
        copy_of(&self.0).expect("it was checked when the URL was made")
    }

    /// Where an export notes the upload that it is about to publish here.
    pub fn ticket(&self) -> Path {
        format!("{COPIES}/tickets/{}", blake3::hash(self.0.as_bytes()))
            .parse()
            .expect("a hash is a good name")
    }

    /// The label of a worker that reaches this folder.
    pub fn label(&self) -> Name {
        format!("{REACH}{self}/").into()
    }

    /// This URL, and then each folder above it.
    pub fn upward(&self) -> impl Iterator<Item = Url> + use<> {
        successors(Some(self.clone()), |it| (!it.is_top()).then(|| it.parent()))
    }

    /// The top is its own parent.
    pub fn parent(&self) -> Url {
        match self.0.rsplit_once('/') {
            Some((parent, _)) if !self.is_top() => Url(parent.into()),
            _ => self.clone(),
        }
    }
}

/// Whether `path` lies among the [copies](Url::copy).
pub fn is_copy(path: &Path) -> bool {
    path.as_str().strip_prefix(COPIES).is_some_and(|rest| rest.starts_with('/'))
}

/// What users call `path`: the URL, if it is a [copy](Url::copy).
pub fn name_of(path: &str) -> String {
    let below = |kind: &str| path.strip_prefix(COPIES)?.strip_prefix(kind).filter(|it| it.starts_with('/'));
    match (below("/s3"), below("/file")) {
        (Some(rest), _) => format!("{S3}{}", &rest[1..]),
        (_, Some(rest)) => format!("{FILE}{rest}"),
        _ => path.into(),
    }
}

/// The path of a cluster's file, or of a URL's [copy](Url::copy).
pub fn parse_path_or_url(text: &str) -> Result<Path, String> {
    match Url::is_meant(text) {
        true => text.parse().map(|url: Url| url.copy()),
        false => text.parse::<Path>().map_err(|error| error.to_string()),
    }
}

/// The file by which the cluster remembers that a worker has found a disk mounted at this folder.
pub fn mount_record(folder: &str) -> Path {
    format!("{COPIES}/mounts/{}", blake3::hash(folder.as_bytes())).parse().expect("a hash is a good name")
}

fn copy_of(url: &str) -> Result<Path, String> {
    let path = match url.strip_prefix(S3) {
        Some(rest) => format!("{COPIES}/s3/{rest}"),
        None => format!("{COPIES}/file{}", &url[FILE.len()..]),
    };
    path.parse().map_err(|_| "a URL may have no empty part, . or .., and no part of over 255 bytes".into())
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Url, String> {
        let is_bucket = |rest: &str| {
            let bucket = rest.split('/').next().unwrap_or_default();
            !bucket.is_empty() && bucket.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it))
        };
        if !text.strip_prefix(S3).is_some_and(is_bucket) && !text.starts_with("file:///") && text != FILE {
            return Err("a URL is s3://BUCKET/KEY or file:///PATH".into());
        }
        if text.len() > URL_BYTES || text.contains(char::is_control) {
            return Err(format!("a URL has at most {URL_BYTES} bytes, and no control character"));
        }
        let text = text.strip_suffix('/').filter(|_| text != FILE).unwrap_or(text);
        copy_of(text).map(|_| Url(text.into()))
    }
}

impl TryFrom<String> for Url {
    type Error = String;

    fn try_from(text: String) -> Result<Url, String> {
        text.parse()
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Transfers {
    /// The labels that a program needs. They name folders, so that the tasks of an array share one queue.
    pub fn labels(&self) -> impl Iterator<Item = Name> {
        let folder =
            |(name, url): &(String, Url)| if name.ends_with('/') { url.clone() } else { url.parent() };
        let mut folders: BTreeSet<_> = self.inputs.iter().chain(&self.outputs).map(folder).collect();
        while folders.len() > FOLDERS {
            // The deepest folder that covers several of them, so that no other is widened for nothing.
            let mut covered = BTreeMap::<_, usize>::new();
            for folder in &folders {
                folder.upward().for_each(|above| *covered.entry(above).or_default() += 1);
            }
            covered.retain(|_, count| *count > 1);
            let depth = |url: &Url| url.0.matches('/').count();
            let Some(deepest) = covered.keys().map(depth).max() else { break };
            let mut wider = Vec::from_iter(covered.into_iter().filter(|(url, _)| depth(url) == deepest));
            wider.sort_by_key(|(_, count)| Reverse(*count));
            // Those that cover the most go first.
            let (mut left, mut chosen) = (folders.len(), BTreeSet::new());
            for (url, count) in wider {
                if left > FOLDERS {
                    left -= count - 1;
                    chosen.insert(url);
                }
            }
            let widen = |folder: Url| folder.upward().find(|it| chosen.contains(it)).unwrap_or(folder);
            folders = folders.into_iter().map(widen).collect();
        }
        folders.into_iter().map(|folder| folder.label())
    }
}

/// The folder that a label names, with its `/`, if it is one of [`Url::label`].
pub fn folder_of(label: &str) -> Option<&str> {
    label.strip_prefix(REACH).filter(|folder| folder.ends_with('/') && folder.len() <= URL_BYTES + 1)
}

/// Whether a worker with these labels meets a task's need for `label`.
pub fn has_label(labels: &BTreeSet<Name>, label: &Name) -> bool {
    match folder_of(label) {
        Some(folder) => labels.iter().filter_map(|it| folder_of(it)).any(|prefix| folder.starts_with(prefix)),
        None => labels.contains(label),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn url(text: &str) -> Url {
        text.parse().unwrap()
    }

    #[test]
    fn a_url_cannot_climb() {
        for bad in
            ["s3://", "s3:///a", "s3://b/../a", "s3://b//a", "s3://..", "s3://u:p@b/a", "file://host/a"]
        {
            assert!(bad.parse::<Url>().is_err(), "{bad}");
        }
        assert!("file:///a/./b".parse::<Url>().is_err() && "gs://b/a".parse::<Url>().is_err());
        assert_eq!(url("s3://b/a b/").copy().as_str(), "/.outside/s3/b/a b");
        assert_eq!(url("file:///").join("a").unwrap().copy().as_str(), "/.outside/file/a");
    }

    #[test]
    fn an_export_has_the_bytes_of_format_14() {
        let export = Transfers { exports: vec![url("s3://b/a")], ..Transfers::default() };
        assert_eq!(crate::codec::encode(&export)[..], *b"\0\0\x01\x08s3://b/a");
    }

    #[test]
    fn a_prefix_ends_at_a_slash() {
        let worker = BTreeSet::from([url("s3://b/lab").label()]);
        let reaches = |texts: &[String]| {
            let inputs = texts.iter().map(|text| ("in".into(), url(text))).collect();
            let labels = Vec::from_iter(Transfers { inputs, ..Transfers::default() }.labels());
            labels.len() <= FOLDERS && labels.iter().all(|label| has_label(&worker, label))
        };
        assert!(reaches(&["s3://b/lab/a".into()]));
        assert!(!reaches(&["s3://b/lab2/a".into()]) && !reaches(&["s3://b/lab".into()]));
        assert!(reaches(&Vec::from_iter((0..100).map(|it| format!("s3://b/lab/{it}/x/a")))));
    }

    #[test]
    fn only_folders_that_merge_are_widened() {
        let inputs = (0..16).map(|it| ("in".into(), url(&format!("file:///s/calls/{it}/vcf")))).collect();
        let outputs = vec![("out".into(), url("file:///s/results/cohort/all"))];
        let labels = Vec::from_iter(Transfers { inputs, outputs, exports: Vec::new() }.labels());
        assert_eq!(labels, ["file:///s/calls", "file:///s/results/cohort"].map(|it| url(it).label()));
    }
}
