# prompt-swallows-statements

After a statement that cannot be split into tokens, such as one with `E'\xff'`, the SQL prompt swallows all later lines. Leave it with Ctrl-D.

**Who found it.** A model that tested the fixes of the SQL prompt, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/prompt-swallows-statements) has the steps. One run ended with:

    the next statement never ran: End a statement with `;`, and leave with Ctrl-D. `select * from columns;` lists what there is.|tablestack> select E'\xff';|        ...> select 40+2 as answer;|        ...> error: sql parser error: Untermin…

**Likely cause.** Every error of the tokenizer is taken for an unfinished statement. It came with the prompt's fixes.

**Not fixed.** No fix was tried.
