//! Frozen images: this partition's part in each snapshot of everything.
//!
//! The image of an epoch is the kernel as it was just before its own epoch first reached that one.
//! That moment comes once, so an image that has expired is gone, and its query must start again.

use crate::context::Context;
use crate::{Effect, Kernel};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{Epoch, Refusal};

/// Each image keeps alive the pages that have changed since, so there cannot be many.
const MAX_IMAGES: usize = 32;

#[derive(Default)]
pub(crate) struct Images {
    images: VecDeque<Image>,
    /// The epoch and token of each request that has no answer yet.
    wanted: Vec<(Epoch, u64)>,
}

struct Image {
    epochs: RangeInclusive<Epoch>,
    kernel: Arc<Kernel>,
    used_at: Duration,
}

impl Images {
    pub fn want(&mut self, cx: &Context, epoch: Epoch, token: u64) -> Result<(), Refusal> {
        if self.wanted.len() >= cx.config.waiting_reads {
            return Err(Refusal::Busy);
        }
        self.wanted.push((epoch, token));
        Ok(())
    }

    pub fn are_awaited(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Keeps the kernel as it is now for all epochs after `old`, up to `new`.
    pub fn freeze(&mut self, cx: &Context, kernel: &Kernel, old: Epoch, new: Epoch) {
        if new <= old || are_released(cx, &(Epoch(old.0 + 1)..=new)) {
            return;
        }
        if self.images.len() == MAX_IMAGES {
            let stalest = (0..MAX_IMAGES).min_by_key(|&position| self.images[position].used_at);
            self.images.remove(stalest.unwrap_or(0));
        }
        let (epochs, kernel) = (Epoch(old.0 + 1)..=new, Arc::new(kernel.clone()));
        self.images.push_back(Image { epochs, kernel, used_at: cx.now });
    }

    pub fn poll(&mut self, cx: &mut Context, kernel: &Kernel) {
        for (epoch, token) in self.wanted.extract_if(.., |(epoch, _)| *epoch <= kernel.stamp().epoch) {
            let image = self.images.iter_mut().find(|image| image.epochs.contains(&epoch)).map(|image| {
                image.used_at = cx.now;
                if Bug::SkipFreeze.is_planted() { Arc::new(kernel.clone()) } else { image.kernel.clone() }
            });
            cx.effects.push(Effect::Image { token, image: image.ok_or(Refusal::NoSnapshot) });
        }
        self.images.retain(|image| {
            cx.since(image.used_at) < cx.config.image_life && !are_released(cx, &image.epochs)
        });
    }

    pub fn refuse_all(self, cx: &mut Context, refusal: &Refusal) {
        for (_, token) in self.wanted {
            cx.effects.push(Effect::Image { token, image: Err(refusal.clone()) });
        }
    }
}

fn are_released(cx: &Context, epochs: &RangeInclusive<Epoch>) -> bool {
    (epochs.start().0..=epochs.end().0).all(|epoch| cx.released.contains(&Epoch(epoch)))
}
