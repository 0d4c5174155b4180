"""The HTTPS server of schedulers and pilots: authentication, typed endpoints and their OpenAPI document."""
