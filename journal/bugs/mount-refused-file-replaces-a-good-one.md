# A script went on after its save was refused

**Found by** a model that tested the mount and had not written it.

**How it showed.** A save of `new` was put off and then refused, and `mv new file` emptied `file`. By reading, `program > out && rm input` also deleted the input after any refusal.

**Cause.** A refusal had four records, and each guard read another. One that came on a retry was filed under no session.

**Fix.** A draft has one `Standing`, and one function refuses it. That names the draft's authors, whose script's next change fails.

**Test.** `mount::ordering`: `a_file_that_is_refused_after_an_outage_replaces_no_other` and `a_script_whose_output_was_refused_keeps_its_input`.
