//! What this machine has for tasks.

use crate::cgroups;
use std::io::Read;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

/// `nvidia-smi` can hang on a GPU that has failed.
const LISTING_PATIENCE: Duration = Duration::from_secs(20);

/// The bytes that this process's cgroups and its Slurm job allow it.
pub fn allowed_memory() -> u64 {
    let number = |name| env::var(name).ok()?.parse::<u32>().ok().filter(|&it| it > 0).map(u64::from);
    let by_cpus = || Some(number("SLURM_MEM_PER_CPU")? * number("SLURM_CPUS_ON_NODE")?);
    let of_slurm =
        number("SLURM_MEM_PER_NODE").or_else(by_cpus).map(|megabytes| megabytes.saturating_mul(1 << 20));
    cgroups::own_memory_limit().into_iter().chain(of_slurm).min().unwrap_or(u64::MAX)
}

/// The GPUs that this process may use, by names that `CUDA_VISIBLE_DEVICES` takes.
pub fn find_gpus() -> Vec<String> {
    match env::var("CUDA_VISIBLE_DEVICES") {
        Ok(list) => visible(&list),
        Err(_) => listed(&ask_driver().unwrap_or_default()),
    }
}

/// As in CUDA, the list ends at the first entry that names no device.
fn visible(list: &str) -> Vec<String> {
    let is_device =
        |name: &&str| name.parse::<u32>().is_ok() || name.starts_with("GPU-") || name.starts_with("MIG-");
    let names = Vec::from_iter(list.split(',').map(str::trim).take_while(is_device));
    let distinct = names.iter().enumerate().filter(|(at, name)| !names[..*at].contains(name));
    distinct.map(|(_, name)| name.to_string()).collect()
}

/// Takes UUIDs, since CUDA may number the GPUs in another order. A GPU that is cut into MIG instances counts as those.
fn listed(listing: &str) -> Vec<String> {
    let mut gpus = Vec::<String>::new();
    for uuid in listing.lines().filter_map(|line| line.rsplit_once("(UUID: ")?.1.trim_end().strip_suffix(')'))
    {
        gpus.pop_if(|whole| uuid.starts_with("MIG-") && whole.starts_with("GPU-"));
        gpus.push(uuid.into());
    }
    gpus
}

fn ask_driver() -> Option<String> {
    let mut command = Command::new("nvidia-smi");
    let mut child = command.arg("-L").stdin(Stdio::null()).stdout(Stdio::piped()).spawn().ok()?;
    let (mut output, (tell, told)) = (child.stdout.take()?, mpsc::channel());
    thread::spawn(move || {
        let mut listing = String::new();
        tell.send(output.read_to_string(&mut listing).map(|_| listing))
    });
    let listing = told.recv_timeout(LISTING_PATIENCE);
    let _ = child.kill();
    thread::spawn(move || child.wait());
    listing
        .inspect_err(|_| tracing::warn!("nvidia-smi does not answer, so this worker offers no GPU"))
        .ok()?
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gpu_that_is_cut_up_counts_as_its_instances() {
        let listing = "GPU 0: NVIDIA A100 (UUID: GPU-a)\n  MIG 1g.5gb Device 0: (UUID: MIG-b)\n  \
                       MIG 1g.5gb Device 1: (UUID: MIG-c)\nGPU 1: NVIDIA A100 (UUID: GPU-d)\n";
        assert_eq!(listed(listing), ["MIG-b", "MIG-c", "GPU-d"]);
        assert!(listed("No devices found.\n").is_empty());
    }

    #[test]
    fn visible_devices_are_read_as_cuda_reads_them() {
        assert_eq!(visible("2, GPU-a,2,-1,3"), ["2", "GPU-a"]);
        assert!(visible("").is_empty() && visible("NoDevFiles").is_empty());
    }
}
