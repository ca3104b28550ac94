"""A query is made from a tree of choices, in which 0 or nothing is the simplest. So it can be shrunk."""


class Choices:
    def __init__(self, tree, rng):
        self.tree, self.rng = tree, rng

    def number(self, key, count):
        if key not in self.tree and self.rng:
            self.tree[key] = self.rng.randrange(2**30) % count
        return self.tree.get(key, 0) % count

    def pick(self, key, options):
        return options[self.number(key, len(options))]

    def odds(self, key, one_in):
        return self.number(key, one_in) == one_in - 1

    def __getitem__(self, key):
        return Choices(self.tree.setdefault(f"/{key}", {}), self.rng)


def smaller(tree):
    """Trees with one choice less."""
    for key, value in tree.items():
        if value and not isinstance(value, dict):
            yield {**tree, key: 0}
    for key, value in tree.items():
        if value and isinstance(value, dict):
            yield {**tree, key: {}}
            yield from ({**tree, key: child} for child in value.values() if child and isinstance(child, dict))
    for key, value in tree.items():
        if isinstance(value, dict):
            yield from ({**tree, key: it} for it in smaller(value))
