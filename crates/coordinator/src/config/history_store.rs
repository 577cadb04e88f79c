//! The S3 store to which old history moves.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use super::s3_folder::S3Folder;

/// The table's journals and one compaction take a few hundred megabytes, whatever it holds.
const LEAST_LOCAL_BYTES: u64 = 1_000_000_000;

/// The section `[history_store]` of a config file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryStoreConfig {
    /// `s3://BUCKET`, or `s3://BUCKET/PREFIX`.
    pub url: String,
    /// The most that history may take of the local disk.
    #[serde(deserialize_with = "local_bytes")]
    pub local_bytes: u64,
    /// The server's URL, if it is not Amazon's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    /// The bucket's region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// A TOML file with `access_key_id` and `secret_access_key`. With it no `AWS_` variable is read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

fn local_bytes<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let too_small = || serde::de::Error::custom(format!("it must be at least {LEAST_LOCAL_BYTES}"));
    Some(u64::deserialize(deserializer)?)
        .filter(|it| *it >= LEAST_LOCAL_BYTES)
        .ok_or_else(too_small)
}

fn is_name(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
}

impl HistoryStoreConfig {
    /// The server, the bucket and the prefix.
    pub fn place(&self) -> String {
        format!("{} {}", self.endpoint.as_deref().unwrap_or_default(), self.url)
    }

    /// The bucket's name, and the prefix.
    pub fn bucket_and_prefix(&self) -> (&str, &str) {
        let place = self.url.strip_prefix("s3://").unwrap_or_default();
        place.split_once('/').unwrap_or((place, ""))
    }

    /// A client of the store, or what is wrong with these settings. Nothing is sent yet.
    pub fn client(&self) -> Result<Arc<dyn ObjectStore>, String> {
        let (bucket, prefix) = self.bucket_and_prefix();
        if !is_name(bucket) {
            return Err(format!("\"{}\" is not of the form s3://BUCKET/PREFIX", self.url));
        }
        // Storage gives each call a time limit by its size, and tries again by itself.
        let retry = RetryConfig {
            max_retries: 2,
            retry_timeout: Duration::from_secs(2),
            ..RetryConfig::default()
        };
        let mut builder = self.with_credentials()?.with_bucket_name(bucket).with_retry(retry);
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "10m");
        // A bucket with Object Lock refuses a write that has none.
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
        if let Some(endpoint) = &self.endpoint {
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        if let Some(endpoint) = endpoints.iter().find_map(|key| builder.get_config_value(key)) {
            let uri = reqwest::Url::parse(&endpoint).ok().and(endpoint.parse::<hyper::Uri>().ok());
            builder = match uri.as_ref().and_then(hyper::Uri::scheme_str) {
                Some(scheme @ ("http" | "https")) => builder.with_allow_http(scheme == "http"),
                _ => return Err(format!("\"{endpoint}\" is not of the form https://HOST:PORT")),
            };
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        // The library panics at its first request if one of these does not fit in a header or a URL.
        let value = |key| builder.get_config_value(&key);
        if let Some(region) = value(AmazonS3ConfigKey::Region).filter(|it| !is_name(it)) {
            return Err(format!("\"{region}\" is not the name of a region"));
        }
        let in_headers = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::Token].map(value);
        if !in_headers.iter().flatten().all(|it| it.bytes().all(|byte| byte.is_ascii_graphic())) {
            return Err("the access key's id or token has a space or an unusual character".into());
        }
        // It fails only if the process has its provider already.
        let _ = Arc::unwrap_or_clone(coppice_protocol::tls::provider()).install_default();
        let store = builder.build().map_err(|error| error.to_string())?;
        Ok(Arc::new(S3Folder::new(store, prefix)))
    }

    /// Given no key, the library would ask the machine's metadata service, which nobody has configured.
    fn with_credentials(&self) -> Result<AmazonS3Builder, String> {
        let Some(path) = &self.credentials else {
            let builder = AmazonS3Builder::from_env();
            return match builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId) {
                Some(_) => Ok(builder),
                None => Err("it has neither `credentials` nor AWS_ACCESS_KEY_ID".into()),
            };
        };
        let text = fs::read_to_string(path)
            .map_err(|error| format!("cannot read {}: {error}", path.display()))?;
        // The parser's own message would quote the secret.
        let Credentials { access_key_id, secret_access_key } =
            toml::from_str(&text).map_err(|_| {
                format!("{} must set `access_key_id` and `secret_access_key`", path.display())
            })?;
        let builder = AmazonS3Builder::new().with_access_key_id(access_key_id);
        Ok(builder.with_secret_access_key(secret_access_key))
    }
}
