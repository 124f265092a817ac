//! Lends a value to another thread, so that long work on it does not hold up the recorder.

use std::sync::mpsc::{Receiver, channel};

use crate::Aside;

pub(super) enum Job<T> {
    Here(T),
    Away(Receiver<T>),
}

impl<T: Send + 'static> Job<T> {
    pub fn start(aside: Aside, work: impl FnOnce() -> T + Send + 'static) -> Self {
        let (done, back) = channel();
        aside(Box::new(move || drop(done.send(work()))));
        Self::Away(back)
    }

    /// None while the work goes on.
    pub fn here(&mut self) -> Option<&mut T> {
        if let Self::Away(back) = self {
            *self = Self::Here(back.try_recv().ok()?);
        }
        if let Self::Here(value) = self { Some(value) } else { None }
    }

    pub fn into_value(self) -> Option<T> {
        if let Self::Here(value) = self { Some(value) } else { None }
    }
}
