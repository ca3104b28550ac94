//! `exec`, a real program: its inputs are put into a fresh folder, it runs there, and its outputs are copied
//! out. The outputs become files when the task's result is recorded. That result is a hash of them.

use super::copies::Displaced;
use super::derived::declare_temporary;
use super::imports::KeptInputs;
use super::input_folders::{InputFolder, ROOT_ADVICE};
use super::recipe::{Product, Recipe, maker};
use super::remnants::Remnants;
use super::reuse::OldOutputs;
use super::{exports, imports, locations, program_inputs, program_outputs, symptoms};
use crate::attempt::{Attempt, AttemptError};
use crate::sandbox::{Exit, LEFTOVER_WAIT, SLOTS_VARIABLE, Sandbox, SandboxError, Unfinished};
use futures::stream;
use std::mem;
use std::time::Duration;
use tablestack_protocol::Path;
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::outside::{AWAITS_EXPORT, Transfers, is_copy};
use tablestack_protocol::programs::{Command, Program, is_local_name};
use tablestack_protocol::seals::Imprint;

const SIGKILL: u8 = 9;
/// How much of the last line of standard error an error quotes.
const QUOTED_BYTES: usize = 200;

pub async fn run(attempt: &mut Attempt, mut program: Program) -> Result<Outcome, AttemptError> {
    if let Some(outside) = program.outside.take_if(|it| !it.exports.is_empty()) {
        return Box::pin(exports::run(attempt, outside.exports)).await;
    }
    program.require_outputs_kept().map_err(AttemptError::Failed)?;
    let (temporary, deletes) = (mem::take(&mut program.temporary), program.deletes.clone());
    let has_export = program.outside.as_ref().is_some_and(|it| !it.outputs.is_empty());
    let outcome = run_or_reuse(attempt, program).await?;
    declare_temporary(attempt, temporary).await?;
    for path in deletes {
        attempt.delete(path).await?;
    }
    if has_export && attempt.assignment.values.is_some() {
        let value = Box::pin(stream::iter([Ok(AWAITS_EXPORT.into())]));
        attempt.return_value(AWAITS_EXPORT.len() as u64, value).await?;
    }
    Ok(outcome)
}

async fn run_or_reuse(attempt: &mut Attempt, program: Program) -> Result<Outcome, AttemptError> {
    let Program { command, inputs, mut outputs, input_folders, deletes, outside, .. } = program;
    let outside = outside.map_or_else(Transfers::default, |it| *it);
    let urls = [&outside.inputs[..], &outside.outputs].concat();
    if !urls.is_empty()
        && let Err(setback) = Box::pin(locations::require_disks(attempt, urls)).await
    {
        return Err(setback.settle(attempt).await);
    }
    if !outside.outputs.is_empty() {
        outputs.extend(outside.outputs.iter().map(|(name, url)| (name.clone(), url.copy())));
        outputs.sort_by(|(one, _), (other, _)| one.cmp(other));
    }
    let names = inputs.iter().chain(outputs.iter().chain(&input_folders).map(|(name, _)| name));
    let mut names = names.chain(outside.inputs.iter().map(|(name, _)| name));
    if inputs.len() != attempt.assignment.inputs.len() || !names.all(|name| is_local_name(name)) {
        return Err(AttemptError::Failed("it was submitted without a good name for each file".into()));
    }
    if input_folders.iter().any(|(_, path)| *path == Path::root())
        && !(outputs.is_empty() && deletes.is_empty())
    {
        return Err(AttemptError::Failed(format!("it has / as an input, and changes files; {ROOT_ADVICE}")));
    }
    let (job, maker) = (attempt.assignment.job, maker(&attempt.assignment, &input_folders, &outside.inputs));
    let executable = match &attempt.host().settings.sandboxes {
        Some(sandboxes) => sandboxes.identify(&command).await,
        None => None,
    };
    let mut folders = Vec::new();
    for (name, path) in input_folders {
        let is_consumed = deletes.iter().any(|it| *it == path || it.contains(&path) || path.contains(it));
        folders.push(InputFolder::list(attempt, name, path, is_consumed).await?);
    }
    let old_outputs = OldOutputs::find(attempt, &outputs, &outside.outputs).await?;
    let remnants = Remnants::new(&attempt.assignment, &old_outputs, maker);
    let mut inputs = program_inputs::files(attempt, inputs);
    let files = inputs.len();
    let urls = imports::pin(attempt, outside.inputs).await?;
    let sources = Vec::from_iter(urls.iter().chain(&folders));
    sources.iter().try_for_each(|source| remnants.require_not_overtaken(source))?;
    if attempt.assignment.reuses {
        // The seal tells whether the earlier run saw the folders in one of these ways.
        for hides_later in [false, true].into_iter().take(1 + sources.len()) {
            let hidden = sources.iter().map(|source| remnants.hidden_before(source, hides_later));
            let Some(hidden) = hidden.collect::<Option<Vec<_>>>() else { continue };
            inputs.extend(sources.iter().zip(&hidden).map(|(source, hidden)| source.input(hidden)));
            let recipe = Recipe::new(&attempt.assignment, &command, &inputs);
            if let Some(reused) = old_outputs.reuse(attempt, &recipe, executable, &folders, maker).await? {
                for (source, hidden) in sources.iter().zip(&hidden) {
                    remnants.tell_commit(attempt, source, hidden).await?;
                }
                imports::note(attempt, &inputs).await?;
                return Ok(Outcome::Sealed(reused.into()));
            }
            inputs.truncate(files);
        }
    }
    for source in sources {
        let hidden = remnants.hidden_from_run(source)?;
        remnants.tell_commit(attempt, source, &hidden).await?;
        inputs.push(source.input(&hidden));
    }
    imports::note(attempt, &inputs).await?;
    let recipe = Recipe::new(&attempt.assignment, &command, &inputs).run_by(executable);
    old_outputs.require_stale(job, inputs.iter().flat_map(program_inputs::Input::contents))?;
    old_outputs.expect(attempt).await?;
    let result = run_in_sandbox(attempt, command, inputs, &folders, outputs).await;
    // The steps of an attempt that has failed are dropped, so its commit would not know what it has seen.
    if matches!(result, Err(AttemptError::Failed(_) | AttemptError::Blamed(..))) {
        for folder in &folders {
            folder.require_unchanged(attempt.client()).await?;
        }
    }
    let (products, cleared) = result?;
    let sealed = recipe.conclude(&attempt.assignment.id, &products);
    let imprint = Imprint {
        seal: sealed.seal,
        hash: None,
        maker: Some(maker),
        displaced: old_outputs.last_job(),
        executable: None,
        first_displaced: None,
        folder_files: None,
        exported: None,
    };
    let copies = products.iter().filter(|it| is_copy(&it.path) && it.hash.is_some()).count() as u32;
    for product in &products {
        let folder_files = is_copy(&product.path).then_some(copies);
        let (first_displaced, displaced) = match is_copy(&product.path) {
            true => (None, cleared.get(&product.path).copied()),
            false => (old_outputs.first_writer(&product.path), imprint.displaced),
        };
        product.seal(attempt, Imprint { first_displaced, displaced, folder_files, ..imprint }).await?;
    }
    Ok(Outcome::Sealed(sealed.into()))
}

async fn run_in_sandbox(
    attempt: &mut Attempt,
    command: Command,
    inputs: Vec<program_inputs::Input>,
    folders: &[InputFolder],
    outputs: Vec<(String, Path)>,
) -> Result<(Vec<Product>, Displaced), AttemptError> {
    let kept = KeptInputs::of(attempt, &inputs);
    kept.require_spared(outputs.iter().map(|(_, path)| path))?;
    let host = attempt.host();
    let _turn = attempt.await_turn(host.programs.take(attempt.claim())).await;
    let _room = attempt.promise_room();
    let mut sandbox = attempt.open_sandbox().await?;
    program_inputs::give(attempt, &mut *sandbox, inputs).await?;
    execute(attempt, &mut *sandbox, command).await?;
    let saved = program_outputs::save(attempt, &mut *sandbox, outputs, &kept).await?;
    attempt.vacate();
    // The later a folder is looked at, the less can arrive unseen.
    for folder in folders {
        folder.expect_with_arrivals(attempt).await?;
    }
    Ok(saved)
}

async fn execute(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    mut command: Command,
) -> Result<(), AttemptError> {
    let task = &attempt.assignment;
    command.env.extend([
        ("TABLESTACK_TASK".into(), task.id.to_string()),
        ("TABLESTACK_ATTEMPT".into(), task.attempt.to_string()),
        (SLOTS_VARIABLE.into(), task.slots.to_string()),
    ]);
    command.env.extend(attempt.grants());
    let (name, limit) = (command.argv.first().cloned().unwrap_or_default(), command.timeout);
    attempt.watch_program(sandbox.watchdog())?;
    attempt.follow(sandbox.printout());
    attempt.begin_work();
    let ended = sandbox.run(command).await;
    attempt.release_program();
    let ended = ended.map_err(|error| match error {
        // It may have run, and has no log to say so. Any other blame would get it a second opinion.
        SandboxError::Blamed(_, why) if attempt.assignment.runs_once => SandboxError::Failed(why),
        error => error,
    })?;
    attempt.note_usage(ended.usage);
    let (exit_code, when) = match ended.exit {
        Exit::Code(code) => (code, String::new()),
        Exit::Signal(signal) => (signal.saturating_add(128), String::new()),
        Exit::OutOfMemory { .. } => (128 + SIGKILL, String::new()),
        Exit::TimedOut => (128 + SIGKILL, format!(" after {} s", limit.unwrap_or_default().as_secs_f64())),
    };
    let failure = match &ended.leftovers {
        Some(Unfinished::Running(processes)) => Some(outlasted(&name, processes, limit)),
        Some(Unfinished::Failed(exit)) => {
            let cause = if ended.lacked_room { " with its disk full" } else { "" };
            Some(format!("{name} left a process that {exit}{cause}{}", last_words(&ended.stderr.kept)))
        }
        Some(Unfinished::Unsaved) => Some(format!(
            "{name} {}, but a mount could not save what it wrote; see that mount's log",
            ended.exit
        )),
        None if exit_code == 0 => None,
        None => Some(format!("{name} {}{when}{}", ended.exit, last_words(&ended.stderr.kept))),
    };
    let blame = symptoms::of_program(&ended);
    attempt.keep_log(exit_code, ended.stdout, ended.stderr);
    failure.map_or(Ok(()), |why| Err(AttemptError::Blamed(blame, why)))
}

fn outlasted(program: &str, processes: &str, limit: Option<Duration>) -> String {
    let when = match limit {
        Some(limit) => format!("at its time limit of {} s", limit.as_secs_f64()),
        None => format!("{} s later", LEFTOVER_WAIT.as_secs()),
    };
    format!(
        "{program} exited with code 0, but left {processes} still running {when}; give the task more time with \
         `timeout_s`, or set `leftovers` to \"kill\" if it leaves a daemon"
    )
}

fn last_words(stderr: &[u8]) -> String {
    let line = stderr.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    let line = String::from_utf8_lossy(&line[..line.len().min(QUOTED_BYTES)]).replace(char::is_control, " ");
    if line.is_empty() { line } else { format!(": {line}") }
}
