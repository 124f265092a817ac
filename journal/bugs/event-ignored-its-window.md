# `why --event` ignores a window

An independent tester noticed that `--at` makes no difference beside `--event`. That is no wrong answer: an id names one change, and the answer shows its time.

Refusing the two together was tried, and undone. It broke `every_question_has_one_digest_by_every_way`, which gives one time to every question as a script would, and
users gained nothing. The manual now says that the window has no effect.
