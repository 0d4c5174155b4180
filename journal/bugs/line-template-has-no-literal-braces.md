# `--each-line` could not write a literal `{}`

- **Found by** an independent test of everyday use.
- **Cause.** The escape needed text between its braces, and was removed before the search for placeholders.
- **Fix.** One pass finds both, and `{{}}` is a literal `{}`.
- **Cost.** `{{}}` was the line in braces. Such a command now needs a JSON task file.
- **Test.** `test_line_template_has_a_literal_pair_of_braces` in `tests/client/test_task_template.py`.
