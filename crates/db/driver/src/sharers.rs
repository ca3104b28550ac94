//! Reading content that many machines read at once.
//!
//! A holder tells a reader when others have just asked for the same block. The reader then takes the rest of the content
//! from its [sharers](GetSharers), block n from the nth of them. So the content's own holders send it about once, and every
//! sharer sends about as much as its machine receives. This is a broadcast by scatter and all-gather (Barnett et al., 1994).
//!
//! A block that a sharer does not give promptly is read in the usual way, and that sharer loses its next turns.

use crate::directory::Route;
use crate::driver::Driver;
use crate::hedge::Wanted;
use crate::sources::Sources;
use bytes::Bytes;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tablestack_wire::UploadId;
use tablestack_wire::content::has_checksum;
use tablestack_wire::frames::Ask;
use tablestack_wire::volumes::{GetSharers, LocateBlocks, Place, Site, Span};
use tokio::sync::Notify;

/// A reader can do without the list.
const LIST_PATIENCE: Duration = Duration::from_secs(2);

/// Those of one value, once it has turned out to be crowded.
#[derive(Default)]
pub(crate) struct Sharers {
    has_asked: AtomicBool,
    sites: OnceLock<Vec<Site>>,
}

/// One block, and the sharer whose turn it is.
struct Shared<'a> {
    driver: &'a Driver,
    sharer: &'a Site,
    place: Place,
    block: (UploadId, u64),
    trouble: Notify,
}

impl Sharers {
    /// Comes after each block that was read from its own holders.
    pub async fn heed_crowd(&self, driver: &Driver, upload: UploadId, sources: &Sources<'_>) {
        let is_crowded = driver.directory().sites.take_crowd(sources.place());
        if is_crowded
            && driver.format().has::<14>()
            && !self.has_asked.swap(true, Relaxed)
            && let Ok(mut sites) = driver
                .with_timeout(LIST_PATIENCE)
                .read(sources.place().volume.owner, GetSharers { upload })
                .await
        {
            // Even a sharer fetches its own share, so the writer's machine has enough to send.
            sites.retain(|site| sources.origins().first().is_none_or(|origin| origin.holder != site.holder));
            let _ = self.sites.set(sites);
        }
    }

    pub async fn read(
        &self,
        driver: &Driver,
        block: (UploadId, u64),
        sources: &Sources<'_>,
    ) -> Option<Bytes> {
        let sites = self.sites.get().filter(|_| !sources.origins().iter().any(|it| driver.is_local(it)))?;
        let in_turn =
            sites.iter().cycle().skip((block.1 as usize).checked_rem(sites.len())?).take(sites.len());
        let sharer = { in_turn }.find(|site| !driver.directory().sites.is_doubted(site.holder))?;
        let shared = Shared { driver, sharer, place: sources.place(), block, trouble: Notify::new() };
        tokio::select! {
            biased;
            read = driver.ask_in_turn(&shared, vec![()]) => read.inspect_err(|_| shared.note_trouble(())).ok(),
            () = shared.trouble.notified() => None,
        }
    }
}

impl Wanted for Shared<'_> {
    type Source = ();
    type Found = Bytes;

    fn size(&self) -> usize {
        self.place.span.len as usize
    }

    fn request(&self, (): ()) -> Result<(Route, Ask), String> {
        let Place { volume, span: Span { offset, len, checksum } } = self.place;
        let (holder, cached) = (self.sharer.holder, Some(self.block));
        Ok((
            Route::to_holder(self.sharer),
            Ask::Get { holder, volume, offset, len, checksum, piece: None, cached },
        ))
    }

    fn verified(&self, answer: Bytes) -> Option<Bytes> {
        (answer.len() == self.size() && has_checksum(&answer, self.place.span.checksum)).then_some(answer)
    }

    fn has_alternative(&self) -> bool {
        true
    }

    fn note_trouble(&self, (): ()) {
        self.driver.directory().sites.doubt(self.sharer.holder);
        self.trouble.notify_one();
    }
}

impl Driver {
    /// Fetches a block for a sharer, if the owner's rows have it at that place. Its holders are asked once each.
    pub async fn get_to_share(&self, place: Place, (upload, number): (UploadId, u64)) -> Option<Bytes> {
        let locate = LocateBlocks { upload, from: number, limit: 1 };
        let located = self.with_timeout(LIST_PATIENCE).read(place.volume.owner, locate).await.ok()?;
        (located.blocks == [(number, place)]).then_some(())?;
        Sources::located(self, place, &located, false).ask().await.ok()
    }
}
