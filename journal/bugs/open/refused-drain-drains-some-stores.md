# refused-drain-drains-some-stores

If `node drain` or `node remove` of several stores is refused because too few would be left, the first stores drain all the same. Name one store at a time.

**Who found it.** A model that tested the operator's tools.

**How it showed.** [Its script](../../../checks/known/operations/refused-drain-drains-some-stores.py) has the steps. The bug breaks C48 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the stores that are draining: ['store-3']

**Likely cause.** The command changes one store after another, and checks each by itself.

**Not fixed.** No fix was tried.
