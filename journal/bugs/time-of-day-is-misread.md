# Times of day are misread

**Found by.** An independent test of everyday use.

**Symptom.** `14.30` was 14:00, `08:00-16:00` was the next day, and `2028030208` was in 2034.

**Cause.** `datetime.fromisoformat` takes any separator, a fraction after any field, and any offset.

**Fix.** A pattern admits only unambiguous forms. A negative offset needs `T` or seconds, since `08:00-12:00` is also a
period. Ten digits that are a date and an hour are refused.

**Tests.** `tests/reproductions/usage/time_of_day_is_misread.py`. `tests/client/test_ambiguous_values.py`.
