"""A `QueueStorage` in memory. With `can_suspend`, each call is a step at which a test can switch or stop."""

from nodelease.protocol.errors import UnavailableError


class Step:
    def __await__(self):
        yield


class Site:
    def __init__(self, has_archive=True):
        self.values, self.files = {}, {}
        self.has_archive = self.is_archive_writable = has_archive
        self.term = 0


class MemoryStorage:
    def __init__(self, site, *, can_suspend=False, is_reader=False):
        site.term += not is_reader
        self.term, self.has_archive = site.term, site.has_archive
        self.can_suspend = can_suspend
        self.on_commit = lambda puts, delete_ranges: None
        self._site = site

    async def yield_control(self):
        if self.can_suspend:
            await Step()

    async def read_prefix(self, prefix):
        await self.yield_control()
        return {key: value for key, value in sorted(self._site.values.items()) if key.startswith(prefix)}

    async def read_keys(self, keys):
        await self.yield_control()
        return list(map(self._site.values.get, keys))

    async def commit(self, puts, delete_ranges=()):
        await self.yield_control()
        if self.term != self._site.term:
            raise UnavailableError(f"term={self.term} is fenced")
        values = self._site.values
        for start, stop in delete_ranges:
            assert start < stop and not any(start <= key < stop for key in puts)  # etcd rejects an overlap.
            for key in [key for key in values if start <= key < stop]:
                del values[key]
        values.update(puts)
        self.on_commit(puts, delete_ranges)
        await self.yield_control()

    async def write_file(self, name, data):
        await self.yield_control()
        if not self._site.is_archive_writable:
            raise OSError(f"no space for {name}")
        assert name not in self._site.files
        self._site.files[name] = data
        await self.yield_control()

    async def read_file(self, name, extents):
        await self.yield_control()
        if (data := self._site.files.get(name)) is None:
            raise FileNotFoundError(name)
        return [data[offset:] if length < 0 else data[offset : offset + length] for offset, length in extents]

    async def delete_files(self, is_deleted):
        await self.yield_control()
        for name in list(filter(is_deleted, self._site.files)):
            await self.yield_control()
            self._site.files.pop(name, None)

    async def run_in_thread(self, function):
        await self.yield_control()
        return function()
