//! The plain shapes, and those that put all of a job's weight on one row, name or path.
//!
//! Each is given at least one task.

use super::script::Script;
use rand::Rng;
use std::io;

pub fn independent(script: &mut Script, tasks: u64) -> io::Result<()> {
    (0..tasks).try_for_each(|task| script.task(format_args!("t{task}")).sim())
}

/// Groups of uneven size, in which single tasks and wide stages take turns. One group in four also
/// waits for a task of the group before.
pub fn dependent(script: &mut Script, tasks: u64) -> io::Result<()> {
    const STAGES: u64 = 4;
    let (mut left, mut group) = (tasks, 0);
    while left > 0 {
        let size = script.zipf(10, (tasks / 4).clamp(10, 20_000)).min(left);
        let width = size.div_ceil(STAGES).max(2);
        for task in 0..size {
            script.task(format_args!("g{group}/{task}")).group(format_args!("g{group}"));
            let gathers = task % width == 0;
            let gatherer = task.saturating_sub(1) / width * width;
            for earlier in if gathers { gatherer..task } else { gatherer..gatherer + 1 } {
                script.after(format_args!("g{group}/{earlier}"));
            }
            if group % 4 == 1 && (1..width).contains(&task) {
                script.after(format_args!("g{}/0", group - 1));
            }
            script.sim()?;
        }
        (left, group) = (left - size, group + 1);
    }
    Ok(())
}

pub fn hot_receiver(script: &mut Script, tasks: u64, in_steps: bool) -> io::Result<()> {
    let sends = |task: u64| if task.is_multiple_of(3) { 2 } else { 3 };
    script.task("receiver").messages((1..tasks).map(sends).sum());
    if in_steps { script.collect() } else { script.sim() }?;
    for task in 1..tasks {
        script.task(format_args!("t{task}"));
        for _ in 0..sends(task) {
            script.send("receiver");
        }
        script.sim()?;
    }
    Ok(())
}

/// Tasks come in pairs, of which the second reads what the first wrote.
pub fn hot_directory(script: &mut Script, root: &str, tasks: u64) -> io::Result<()> {
    for task in 0..tasks {
        script.task(format_args!("t{task}"));
        for kind in ["data", "index"] {
            script.write(format_args!("{root}/all/{task}.{kind}"));
            if task % 2 == 1 {
                script.read(format_args!("{root}/all/{}.{kind}", task - 1));
            }
        }
        if task % 2 == 1 {
            script.after(format_args!("t{}", task - 1));
        }
        script.sim()?;
    }
    Ok(())
}

pub fn hot_file(script: &mut Script, root: &str, tasks: u64) -> io::Result<()> {
    let path = format!("{root}/reference");
    script.task("writer").write_sized(&path, 750).sim()?;
    (1..tasks).try_for_each(|task| script.task(format_args!("t{task}")).after("writer").read(&path).sim())
}

pub fn fan_out(script: &mut Script, tasks: u64) -> io::Result<()> {
    script.task("first").sim()?;
    (1..tasks).try_for_each(|task| script.task(format_args!("t{task}")).after("first").sim())
}

pub fn fan_in(script: &mut Script, tasks: u64) -> io::Result<()> {
    independent(script, tasks - 1)?;
    script.task("last");
    for task in 0..tasks - 1 {
        script.after(format_args!("t{task}"));
    }
    script.sim()
}

/// The links are by turns an `after` and a message.
pub fn chains(script: &mut Script, tasks: u64, depth: u64) -> io::Result<()> {
    for task in 0..tasks {
        let (chain, link) = (task / depth, task % depth);
        script.task(format_args!("c{chain}/{link}"));
        if link % 2 == 1 {
            script.after(format_args!("c{chain}/{}", link - 1));
            if link + 1 < depth && task + 1 < tasks {
                script.send(format_args!("c{chain}/{}", link + 1));
            }
        } else if link > 0 {
            script.messages(1);
        }
        script.sim_sleeping(0)?;
    }
    Ok(())
}

/// Each directory is handed down a short chain, and moved on at every link to one that all chains share.
pub fn renames(script: &mut Script, root: &str, tasks: u64) -> io::Result<()> {
    const LINKS: u64 = 5;
    for task in 0..tasks {
        let (batch, link) = (task / LINKS, task % LINKS);
        let directory = format!("{root}/stage{link}/b{batch}");
        script.task(format_args!("b{batch}/{link}")).group(format_args!("b{batch}"));
        if link > 0 {
            script.after(format_args!("b{batch}/{}", link - 1));
            script.read(format_args!("{directory}/{}.data", link - 1));
        }
        script.write(format_args!("{directory}/{link}.data")).write(format_args!("{directory}/{link}.log"));
        script.rename(&directory, format_args!("{root}/stage{}/b{batch}", link + 1)).sim()?;
    }
    Ok(())
}

/// Mostly narrow tasks, among which a few wide ones must not starve. Only a large job has very wide
/// ones, since a small one may be meant for small workers.
pub fn mixed(script: &mut Script, tasks: u64) -> io::Result<()> {
    let widest = (tasks / 250).clamp(2, 32);
    for task in 0..tasks {
        let (slots, priority) = (script.zipf(1, widest), script.random.random_range(-100..=100));
        script.task(format_args!("t{task}")).number("slots", slots).number("priority", priority);
        if task % 4 != 0 {
            script.after(format_args!("t{}", task - task % 4));
        }
        script.sim()?;
    }
    Ok(())
}
