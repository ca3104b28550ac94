//! The list of commands. To add one, write its file and name it here.

use crate::Global;

macro_rules! commands {
    ($($name:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub(crate) enum Command {
            $($name($module::Args),)*
        }

        impl Command {
            pub(crate) fn run(self, global: &Global) -> anyhow::Result<()> {
                match self {
                    $(Command::$name(args) => $module::run(args, global),)*
                }
            }
        }
    };
}

pub mod backup;
pub mod bench;
pub mod check;
pub mod completions;
pub mod credentials;
pub mod dashboard;
pub mod demo;
pub mod down;
pub mod exec;
pub mod fs;
mod fs_lineage;
pub mod generate;
pub mod holder;
pub mod init;
mod inquiry;
pub mod job;
mod job_explain;
mod job_timeline;
pub mod keeper;
pub mod mail;
pub mod mount;
pub mod node;
pub mod replicas;
pub mod restore;
pub mod run;
pub mod slurm_commands;
pub mod slurm_job;
pub mod sql;
pub mod sql_runner;
pub mod status;
pub mod store;
pub mod submit;
pub mod task;
mod task_log;
pub mod team;
pub mod up;
pub mod upgrade;
pub mod verify;
pub mod worker;

// In the order of `--help`, which describes each by the comment on its `Args`.
commands! {
    Demo => demo,
    Up => up,
    Down => down,
    Status => status,
    Dashboard => dashboard,
    Node => node,
    Replicas => replicas,
    Backup => backup,
    Restore => restore,
    Upgrade => upgrade,
    Run => run,
    Submit => submit,
    Exec => exec,
    Check => check,
    Job => job,
    Task => task,
    Sql => sql,
    Fs => fs,
    Mount => mount,
    Mail => mail,
    SlurmCommands => slurm_commands,
    Generate => generate,
    Verify => verify,
    Bench => bench,
    Init => init,
    Credentials => credentials,
    Team => team,
    Store => store,
    Holder => holder,
    Worker => worker,
    Completions => completions,
    Keeper => keeper,
    SlurmJob => slurm_job,
    SqlRunner => sql_runner,
}
