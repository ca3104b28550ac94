//! `tablestack fs …`

use crate::input::Input;
use crate::local_file;
use crate::output::{self, Stdout};
use crate::{Exit, Global, OrExit, block_on, escape, remote, trees};
use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use serde::Serialize;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::pin::pin;
use tablestack_client::Client;
use tablestack_client::Error;
use tablestack_client::files::local_file::Target;
use tablestack_client::files::{File, Files, SteadyFile, WriteOptions};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::outside::COPIES;
use tablestack_protocol::unix::Special;
use tablestack_protocol::{Inode, Path, path};
use tokio::signal::unix::{SignalKind, signal};

/// Holds each URL's [ticket](tablestack_protocol::outside::Url::ticket).
const TICKETS: &str = "/.outside/tickets";

/// Work with the cluster's files
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Copy a local file into the cluster, and make its missing parents
    // With `allow_missing_positional`, clap would refuse a flag between the two names.
    #[command(override_usage = "tablestack fs put [OPTIONS] <LOCAL|--from <COMMAND>> <PATH>")]
    Put {
        /// `-` for standard input, or an s3:// URL
        #[arg(value_name = "LOCAL")]
        first_name: PathBuf,
        #[arg(required_unless_present = "from")]
        path: Option<Path>,
        /// Run this bash command, and save its output, but only if each stage of its pipelines exits with 0
        #[arg(long, value_name = "COMMAND")]
        from: Option<String>,
        /// Replace a file of that name, atomically
        #[arg(long, short)]
        force: bool,
        /// Copy a folder's contents into the directory PATH. Files that differ are replaced, and nothing is deleted
        #[arg(long, short)]
        recursive: bool,
    },
    /// Copy a file out of the cluster
    Get {
        #[arg(value_parser = Path::of_any_length)]
        path: Path,
        /// `-` for standard output, or an s3:// URL
        local: PathBuf,
        /// Start at this byte
        #[arg(long, default_value = "0")]
        offset: u64,
        /// Copy at most this many bytes
        #[arg(long)]
        length: Option<u64>,
        /// Copy a directory's contents into the folder LOCAL. Files that differ are replaced, and nothing is deleted
        #[arg(long, short, conflicts_with_all = ["offset", "length"])]
        recursive: bool,
    },
    /// List a directory, in bytewise order
    Ls {
        #[arg(default_value = "/", value_parser = Path::of_any_length)]
        path: Path,
        /// Show each name's kind, size and time too
        #[arg(long, short)]
        long: bool,
    },
    /// Describe a file or directory
    Stat {
        #[arg(value_parser = Path::of_any_length)]
        path: Path,
    },
    /// List the tasks and files from which a file came, or which came from it
    Lineage(super::fs_lineage::Args),
    /// Make a directory, and its missing parents
    Mkdir {
        path: Path,
        /// Succeed if the directory exists already
        #[arg(long, short = 'p')]
        existing_ok: bool,
    },
    /// Copy a file within the cluster. The copy shares its bytes, and takes no room
    Cp {
        #[arg(value_parser = Path::of_any_length)]
        from: Path,
        to: Path,
        /// Replace a file of that name, atomically
        #[arg(long, short)]
        force: bool,
        /// Copy a directory's contents into the directory TO. Files are replaced, and nothing is deleted
        #[arg(long, short)]
        recursive: bool,
    },
    /// Move a file or directory, atomically, and make the missing parents of its new path
    Mv {
        #[arg(value_parser = Path::of_any_length)]
        from: Path,
        to: Path,
        /// Let a file replace another
        #[arg(long, short)]
        force: bool,
    },
    /// Delete a file or directory, atomically
    Rm {
        #[arg(value_parser = Path::of_any_length)]
        path: Path,
        /// Delete a directory, with all that it holds
        #[arg(long, short)]
        recursive: bool,
    },
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = global.client().await?;
        let outcome = run_verb(args, &client, global).await;
        client.close_volumes().await;
        outcome
    })
}

async fn run_verb(args: Args, client: &Client, global: &Global) -> anyhow::Result<()> {
    let files = client.files();
    match args.verb {
        Verb::Put { path: Some(_), from: Some(_), .. } => {
            Err(Exit::Usage.because("--from takes the place of the local file; give only the path"))
        }
        Verb::Put { first_name, path: Some(path), force, recursive, .. }
            if let Some(url) = remote::url_of(&first_name)? =>
        {
            trees::Transfer::new(client, global, url)?.put(&path, force, recursive).await
        }
        Verb::Put { first_name: local, path: Some(path), recursive, .. }
            if local.as_os_str() != "-" && local.is_dir() =>
        {
            ensure!(recursive, "cannot read {}: it is a directory; --recursive copies it", local.display());
            trees::put(client, &local, &path).await?.report(global)
        }
        Verb::Put { first_name: local, path: Some(path), force, .. } => {
            put(files, &local, &path, force).await
        }
        Verb::Put { first_name, path: None, from, force, .. } => {
            let path = first_name.to_str().context("the path is not UTF-8");
            let path: Path = path.and_then(|path| Ok(path.parse()?)).or_exit(Exit::Usage)?;
            let output = Input::produce(&from.unwrap_or_default())?.into_async();
            let options = WriteOptions { replace: force, expected_size: None };
            explain_put(files.write(&path, output, options).await, force, || format!("{path} was not saved"))
        }
        Verb::Get { path, local, offset, length, recursive } => {
            let node = files.stat(&path).await?;
            node.require_not_special(path.as_str())?;
            if let Some(url) = remote::url_of(&local)? {
                if offset > 0 || length.is_some() {
                    return Err(Exit::Usage.because("only a whole file can go to a URL"));
                }
                if node.content.is_some()
                    && (url.is_top() || local.as_os_str().as_encoded_bytes().ends_with(b"/"))
                {
                    return Err(
                        Exit::Usage.because(format!("{url}/ is a folder; give the object's whole name"))
                    );
                }
                return trees::Transfer::new(client, global, url)?.get(&path, node, recursive).await;
            }
            if node.is_directory() {
                ensure!(recursive, "{}; --recursive copies it", FileError::IsADirectory(path.to_string()));
                if local.as_os_str() == "-" {
                    return Err(Exit::Usage.because("a directory cannot go to standard output"));
                }
                return trees::get(client, &path, node.inode, &local).await?.report(global);
            }
            let range = offset..offset.saturating_add(length.unwrap_or(u64::MAX));
            get(&files.open_node(&path, node)?, range, &local).await
        }
        Verb::Ls { path, long } => list(files, &path, long, global.json).await,
        Verb::Lineage(args) => super::fs_lineage::run(args, global).await,
        Verb::Stat { path } => Description::new(path.to_string(), &files.stat(&path).await?).print(global),
        Verb::Mkdir { path, existing_ok } => Ok(files.make_directory(&path, existing_ok).await?),
        Verb::Cp { from, to, force, recursive } => {
            let node = files.stat(&from).await?;
            if node.is_directory() {
                ensure!(recursive, "{}; --recursive copies it", FileError::IsADirectory(from.to_string()));
                return trees::copy(client, &from, node.inode, &to).await?.report(global);
            }
            let copied = files.copy(&from, node, &to, force).await;
            explain_put(copied.map(|()| 0), force, || format!("cannot read {from}"))
        }
        Verb::Mv { from, to, force } => Ok(files.rename(&from, &to, force).await?),
        Verb::Rm { path, recursive: true } if path.as_str() == COPIES => remove_copies(files, &path).await,
        Verb::Rm { path, recursive } => match files.delete(&path, recursive).await {
            Err(error) if matches!(error.named(), Some(FileError::IsADirectory(_))) => {
                bail!("{error}; --recursive deletes it with all that it holds")
            }
            deleted => Ok(deleted?),
        },
    }
}

async fn put(files: Files<'_>, local: &std::path::Path, path: &Path, replace: bool) -> anyhow::Result<()> {
    let unreadable = || format!("cannot read {}", local.display());
    let is_stdin = local.as_os_str() == "-";
    let source = if is_stdin {
        local_file::check_stdin()?;
        std::io::stdin().as_fd().try_clone_to_owned().map(Into::into)
    } else {
        Ok(tokio::fs::File::open(local).await.with_context(unreadable)?.into_std().await)
    };
    let source = source.and_then(SteadyFile::new).with_context(unreadable)?;
    let options = WriteOptions { replace, expected_size: source.size().filter(|_| !is_stdin) };
    let written = files.write(path, source.into_async().with_context(unreadable)?, options).await;
    explain_put(written, replace, unreadable)
}

fn explain_put(
    written: Result<u64, Error>,
    replace: bool,
    unreadable: impl Fn() -> String,
) -> anyhow::Result<()> {
    match written {
        Err(error) if !replace && matches!(error.named(), Some(FileError::Exists(_))) => {
            bail!("{error}; --force replaces a file")
        }
        Err(Error::Local(error)) => Err(error).with_context(unreadable),
        written => Ok(written.map(drop)?),
    }
}

async fn get(file: &File, range: Range<u64>, local: &std::path::Path) -> anyhow::Result<()> {
    let unwritable = || format!("cannot write {}", local.display());
    let written = match Target::open(local).with_context(unwritable)? {
        Target::StandardOutput => {
            copy(file, range, Stdout).await?;
            local_file::sync(std::io::stdout())
        }
        Target::Stream(stream) => {
            copy(file, range, &stream).await?;
            local_file::sync(stream)
        }
        Target::Whole(mut replacement) => {
            let (mut terminate, mut interrupt) =
                (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
            tokio::select! {
                copied = copy(file, range, &mut replacement.partial) => copied?,
                _ = terminate.recv() => bail!("stopped; {} was not written", local.display()),
                _ = interrupt.recv() => bail!("interrupted; {} was not written", local.display()),
            }
            replacement.finish()
        }
    };
    written.with_context(unwritable)
}

/// Writing blocks this thread, while the connections go on reading ahead on others.
async fn copy(file: &File, range: Range<u64>, mut sink: impl Write) -> anyhow::Result<()> {
    let mut pieces = pin!(file.stream(range));
    while let Some(piece) = pieces.try_next().await? {
        sink.write_all(&piece)?;
    }
    Ok(sink.flush()?)
}

async fn list(files: Files<'_>, path: &Path, long: bool, json: bool) -> anyhow::Result<()> {
    let node = files.stat(path).await?;
    let (mut out, mut count) = (BufWriter::new(Stdout), 0);
    let mut print = |entry: Description| {
        count += 1;
        if json {
            write!(out, "{}", if count == 1 { "[" } else { "," })?;
            Ok(serde_json::to_writer(&mut out, &entry)?)
        } else if long {
            writeln!(out, "{:9} {:>13}  {}  {}", entry.kind, entry.size, entry.created_at, entry.name)
        } else {
            writeln!(out, "{}", entry.name)
        }
    };
    if node.is_directory() {
        let directory = path.as_str().trim_end_matches('/');
        let mut entries = pin!(files.list(path).await?);
        while let Some(entry) = entries.try_next().await? {
            print(Description::new(format!("{directory}/{}", entry.name), &entry.node))?;
        }
    } else {
        print(Description::new(path.to_string(), &node))?;
    }
    if json {
        writeln!(out, "{}", if count == 0 { "[]" } else { "]" })?;
    }
    Ok(out.flush()?)
}

#[derive(Serialize)]
struct Description {
    name: String,
    path: String,
    kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<String>,
    size: u64,
    inode: Inode,
    created_at: String,
}

impl Description {
    fn new(path: String, node: &Node) -> Description {
        Description {
            name: path::split(&path).map_or("/", |(_, name)| name).into(),
            path,
            kind: node.kind(),
            target: node.special().and_then(Special::target).map(String::from),
            size: node.content.as_ref().map_or(0, Content::size),
            inode: node.inode,
            created_at: output::timestamp(node.created_at),
        }
    }

    fn print(&self, global: &Global) -> anyhow::Result<()> {
        if global.json {
            return output::json(self);
        }
        let Description { path, kind, size, inode, created_at, .. } = self;
        let path = escape::one_line(path);
        output::line(format!(
            "path     {path}\nkind     {kind}\nsize     {size}\ninode    {inode}\ncreated  {created_at}"
        ))?;
        self.target
            .iter()
            .try_for_each(|target| output::line(format!("target   {}", escape::one_line(target))))
    }
}

/// A ticket keeps a stalled export off a later job's object, so it stays. An export checks its copy after it has posted its
/// ticket, so the copies go first.
async fn remove_copies(files: Files<'_>, top: &Path) -> anyhow::Result<()> {
    for entry in files.list(top).await?.try_collect::<Vec<_>>().await? {
        let path: Path = format!("{top}/{}", entry.name).parse()?;
        if path.as_str() != TICKETS {
            files.delete(&path, true).await?;
        }
    }
    let has_tickets = match files.list(&TICKETS.parse()?).await {
        Err(error) if error.named::<FileError>().is_some() => false,
        tickets => pin!(tickets?).try_next().await?.is_some(),
    };
    match has_tickets {
        true => eprintln!("{TICKETS} stays, since an export that it names may yet publish"),
        false => files.delete(top, true).await?,
    }
    Ok(())
}
