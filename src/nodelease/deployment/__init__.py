"""Installation on separate machines: the site's authorities, and checks of one machine."""
