//! Who waits for a task, by its row and its [further followers](super::followers).

use super::followers::IN_ROW;
use super::part::Part;
use super::task::Pending;
use tablestack_protocol::tasks::TaskRefs;
use tablestack_protocol::{TaskNumber, TaskRef};

impl Part {
    /// All tasks that come after one that is not done.
    pub fn followers_of<'a>(
        &'a self,
        number: TaskNumber,
        pending: &'a Pending,
    ) -> impl Iterator<Item = &'a TaskRef> {
        let further = (pending.followers.len() >= IN_ROW).then(|| self.further_followers.of(number, 0));
        pending.followers.iter().chain(further.into_iter().flatten())
    }

    /// All tasks that waited for a program or function that is done.
    pub fn past_dependants(&self, number: TaskNumber) -> Option<TaskRefs> {
        let mut all = self.followers.get(&number)?.clone();
        all.extend(self.further_followers.of(number, 0).copied());
        Some(all)
    }
}
