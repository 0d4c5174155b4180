"""The Python SDK. `Client` imports neither asyncio nor aiohttp, so that commands start quickly."""
