//! The list of questions: what a table must learn from some images before it can scan others.
//!
//! Each is declared beside the table that asks it.

use crate::tables::{cluster, dependencies, files, jobs, namespace, tasks, transit, workers};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tablestack_kernel::Kernel;
use tablestack_protocol::codec;

pub trait Question: Into<AnyQuestion> + Send {
    type Answer: Serialize + DeserializeOwned + Send;

    fn answer(self, image: &Kernel) -> Self::Answer;
}

macro_rules! questions {
    ($($module:ident::$name:ident,)*) => {
        #[derive(Serialize, Deserialize)]
        pub enum AnyQuestion {
            $($name($module::$name),)*
        }

        impl AnyQuestion {
            pub fn answer(self, image: &Kernel) -> Bytes {
                match self {
                    $(AnyQuestion::$name(question) => codec::encode(&question.answer(image)),)*
                }
            }
        }

        $(impl From<$module::$name> for AnyQuestion {
            fn from(question: $module::$name) -> AnyQuestion {
                AnyQuestion::$name(question)
            }
        })*
    };
}

questions! {
    cluster::TheMap,
    jobs::JobsNamed,
    jobs::ProgressOf,
    tasks::FindTask,
    tasks::IdsOf,
    tasks::HasRun,
    dependencies::ForeignDependants,
    workers::Visitors,
    transit::Posted,
    namespace::Entry,
    namespace::Borrowed,
    namespace::Subdirectories,
    files::ForeignWriters,
    files::Uploads,
}
