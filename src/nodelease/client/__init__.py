"""The Python SDK. It imports neither asyncio nor aiohttp, so that commands start quickly."""
