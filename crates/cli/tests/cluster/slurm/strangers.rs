//! What one submitter relies on, another cannot write.

use super::Slurm;
use crate::harness::DEADLINE;
use tablestack_client::Client;

const AS_BOB: &str = "TABLESTACK_CLUSTER=../bob.toml";

fn with_bob() -> Slurm {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    slurm.0.run(&["credentials", "issue", "submitter", "bob"]).ok();
    slurm
}

fn as_bob(slurm: &Slurm, work: impl AsyncFnOnce(Client) -> anyhow::Result<()>) {
    let access = slurm.0.access("bob.toml");
    tablestack::block_on(async { work(tablestack::global::connect(&access, DEADLINE).await?).await })
        .unwrap();
}

#[test]
fn no_submitter_can_set_the_numbers_back() {
    let slurm = with_bob();
    slurm.says("sbatch -QW --wrap true");
    as_bob(&slurm, async |bob: Client| {
        let counter = bob.mailbox("slurm.numbers");
        for state in ["1", "", "18446744073709551615"] {
            let refusal = counter.commit(counter.peek(0).await?.step().state(state)).await.unwrap_err();
            assert!(refusal.to_string().contains("only rises"), "{refusal}");
        }
        assert!(counter.remove().await.is_err());
        Ok(())
    });
    assert_eq!(slurm.says("sbatch -W --parsable --wrap 'echo ran'; cat slurm-2.out"), "2; ran");
}

#[test]
fn an_admin_does_not_join_a_strangers_job_that_has_the_name_of_her_queue() {
    let slurm = with_bob();
    slurm.says("USER=other sbatch -QW --wrap true");
    let name = slurm.0.session().query("select job from jobs").replace(".other.", ".ann.");
    as_bob(&slurm, async |bob: Client| Ok(bob.jobs().begin(&name, false).await.map(drop)?));
    slurm.says("sbatch --wrap 'sleep 999'");
    slurm.shell(&format!("{AS_BOB} scancel 2")).fails(1, "the job belongs to");
    slurm.await_states("1|COMPLETED; 2|RUNNING");
}

#[test]
fn a_forged_record_does_not_pass_for_the_callers_job() {
    let slurm = with_bob();
    slurm.says(&format!("sbatch --wrap 'sleep 999'; {AS_BOB} USER=bob sbatch -QW --wrap true"));
    let bobs = slurm.0.session().query("select job from jobs where job like 'slurm.bob.%'");
    let record = r#"{"id":[1,null],"number":1,"user":"ann"}"#;
    for name in ["slurm.x", &bobs.replace("slurm.bob.", "slurm.ann.")] {
        let as_bob = format!("--cluster={}", slurm.0.path("bob.toml"));
        slurm.0.run(&["exec", &as_bob, "--timeout=120", "--name", name, "--", "true", record]).ok();
    }
    slurm.await_states("1|RUNNING; 2|COMPLETED");
    assert_eq!(slurm.says("sacct -nP -j 1 -o state; squeue -h --me -t CD"), "RUNNING");
}

#[test]
fn a_job_under_anothers_name_says_whose_credential_it_has() {
    let slurm = with_bob();
    slurm.says(&format!("sbatch -QW --wrap true; {AS_BOB} USER=ann.b sbatch -QW --wrap true"));
    let users = "sacct -nPXa -o jobid,user";
    assert_eq!(slurm.says(users), "1|ann; 2|ann.b");
    slurm.says(&format!("{AS_BOB} sbatch -QW --wrap true"));
    let [ann, bob] = ["access.toml", "bob.toml"].map(|it| slurm.0.access(it).credential().unwrap());
    assert_eq!(slurm.says(users), format!("1|ann; 2|ann.b; 3|?ann@{bob}"));
    assert_eq!(slurm.says(&format!("{AS_BOB} {users}")), format!("1|?ann@{ann}; 2|ann.b; 3|ann"));
    assert_eq!(slurm.says("squeue -h --me -t all -o %i"), "1; 3");
}
